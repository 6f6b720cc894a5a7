package program

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"baton/internal/cli/output"
	"baton/internal/cli/units"
	"baton/internal/core/fault"
	"baton/internal/system/progress"
)

const timeoutFlag = "timeout"

// How long a command goes on without progress, unless --timeout says otherwise.
const (
	// NoTimeout is for work that waits out any temporary trouble.
	NoTimeout time.Duration = 0
	// Query limits the whole of a query, and keeps it within the promised 15 s.
	Query = progress.QueryTime
)

// AddTimeoutFlag gives root and all its commands the flag --timeout.
func AddTimeoutFlag(root *cobra.Command) {
	root.PersistentFlags().Var(new(units.Duration), timeoutFlag, "give up with exit code 75 after this long without progress")
}

// Timeout returns what --timeout says, or else usual.
func Timeout(cmd *cobra.Command, usual time.Duration) time.Duration {
	if flag := cmd.Flag(timeoutFlag); flag != nil && flag.Changed {
		if timeout, ok := flag.Value.(*units.Duration); ok {
			return time.Duration(*timeout)
		}
	}
	return usual
}

// Track runs work while showing its progress. It ends work that makes none for as long as --timeout says, or else
// for timeout.
func Track[T any](cmd *cobra.Command, timeout time.Duration, work func(context.Context, *progress.Tracker) (T, error)) (T, error) {
	tracker, stop := output.For(cmd).Watch()
	defer stop()
	ctx, cancel := limit(cmd, tracker, timeout)
	defer cancel()
	result, err := work(progress.With(ctx, tracker), tracker)
	if ctx.Err() != nil && errors.Is(err, context.Canceled) {
		err = context.Cause(ctx)
	}
	if fault.Later.Has(err) && fault.Hint(err) == "" {
		err = fault.WithHint(err, fault.LaterHint)
	}
	return result, err
}

func limit(cmd *cobra.Command, tracker *progress.Tracker, timeout time.Duration) (context.Context, context.CancelFunc) {
	if flag := cmd.Flag(timeoutFlag); timeout == Query && (flag == nil || !flag.Changed) {
		return tracker.Query(cmd.Context())
	}
	return tracker.Limit(cmd.Context(), Timeout(cmd, timeout))
}

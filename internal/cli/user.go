package cli

import (
	"context"
	"os"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"baton/internal/cli/program"
	"baton/internal/cli/units"
	"baton/internal/core/delivery"
	"baton/internal/mech/home"
	"baton/internal/mech/progress"
	"baton/internal/mech/transport"
	"baton/internal/role/account"
)

// softMemoryBytes is where the collector starts to work harder. It leaves room
// under the promised 512 MB for what the Go runtime does not count.
const softMemoryBytes = 400_000_000

func openHome() (*home.Home, error) {
	dir, err := home.DefaultDir()
	if err != nil {
		return nil, err
	}
	return home.Open(dir)
}

// asUser runs work on the user's account as [program.Track] does, within the
// command's --limit if it has one.
func asUser[T any](cmd *cobra.Command, patience time.Duration, work func(context.Context, *account.Account) (T, error)) (T, error) {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(softMemoryBytes)
	}
	h, err := openHome()
	if err != nil {
		var none T
		return none, err
	}
	return program.Track(cmd, patience, func(ctx context.Context, tracker *progress.Tracker) (T, error) {
		limit := rateLimit(cmd)
		user := account.New(h, transport.NewLink(limit, limit), tracker)
		defer user.Close()
		return work(ctx, user)
	})
}

// onDelivery is [asUser] for work on the delivery that text names.
func onDelivery[T any](cmd *cobra.Command, patience time.Duration, text string, work func(context.Context, *account.Account, delivery.ID) (T, error)) (T, error) {
	return asUser(cmd, patience, func(ctx context.Context, user *account.Account) (T, error) {
		id, err := user.Find(ctx, text)
		if err != nil {
			var none T
			return none, err
		}
		return work(ctx, user, id)
	})
}

const limitFlag = "limit"

func addLimitFlag(cmd *cobra.Command) {
	cmd.Flags().Var(new(units.Rate), limitFlag, "use at most this much of the link, such as 200Mbit or 25MB")
}

func rateLimit(cmd *cobra.Command) int64 {
	if flag := cmd.Flag(limitFlag); flag != nil {
		if rate, ok := flag.Value.(*units.Rate); ok {
			return int64(*rate)
		}
	}
	return 0
}

// addToFlag adds the required flag --to.
func addToFlag(cmd *cobra.Command, who *[]string) {
	cmd.Flags().StringArrayVar(who, "to", nil, "`WHO`: contacts or ids, with commas between them")
	must(cmd.MarkFlagRequired("to"))
	must(cmd.RegisterFlagCompletionFunc("to", completeContacts))
}

// must is for errors that only a mistake in the command tree can cause.
func must(err error) {
	if err != nil {
		panic(err)
	}
}

// Package wait has the pauses that end early when a context does.
package wait

import (
	"context"
	"time"
)

// Sleep waits for d. If ctx ends first, it returns the cause.
func Sleep(ctx context.Context, d time.Duration) error { return Until(ctx, time.After(d)) }

// Since is like [time.Since], but includes any time for which this computer slept. Setting the clock back does not
// reduce it.
func Since(then time.Time) time.Duration { return max(time.Since(then), time.Since(then.Round(0))) }

// Until waits for a receive on c. If ctx ends first, it returns the cause.
func Until[T any](ctx context.Context, c <-chan T) error {
	select {
	case <-c:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

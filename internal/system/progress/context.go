package progress

import (
	"context"
	"time"
)

type trackerKey struct{}

// With returns a context whose work reports to t.
func With(ctx context.Context, t *Tracker) context.Context {
	return context.WithValue(ctx, trackerKey{}, t)
}

// From returns the tracker of ctx, or a new one that nobody watches.
func From(ctx context.Context) *Tracker {
	if t, has := ctx.Value(trackerKey{}).(*Tracker); has {
		return t
	}
	return New(func(string) {})
}

type timeoutKey struct{}

// Patience returns how long work may wait for something that it can do without. That is most, unless a
// [Tracker.Limit] of ctx would leave the work too little time to go on.
func Patience(ctx context.Context, most time.Duration) time.Duration {
	if timeout, limited := ctx.Value(timeoutKey{}).(time.Duration); limited {
		return min(most, timeout/2)
	}
	return most
}

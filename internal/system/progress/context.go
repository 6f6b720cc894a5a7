package progress

import "context"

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

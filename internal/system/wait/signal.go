package wait

import "context"

// A Signal wakes one goroutine, once for any number of raises. That goroutine receives from it.
type Signal chan struct{}

// NewSignal returns a signal that has not been raised.
func NewSignal() Signal { return make(Signal, 1) }

// Raise never blocks. On a nil signal it does nothing.
func (s Signal) Raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Await waits for a raise. It reports false once ctx has ended.
func (s Signal) Await(ctx context.Context) bool { return Until(ctx, s) == nil && ctx.Err() == nil }

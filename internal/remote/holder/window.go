package holder

import (
	"context"
	"sync"
	"time"

	"baton/internal/connect/transport"
)

const (
	// leastWindow is the smallest window. That many audits with their proofs take a second at 2 Mbit/s.
	leastWindow = 8
	// A line that has carried less than idleBytes for idleTime and three round trips is idle.
	idleBytes, idleTime = 2 << 10, 250 * time.Millisecond
	// busyBytes is a few proofs.
	busyBytes = 48 << 10
)

// A Window keeps a user's audits to as many at a time as the user's line carries, so that none times out because
// of the others. It grows while answers are quick or the line is idle. It is safe for concurrent use.
type Window struct {
	line meter
	free chan struct{}

	mu    sync.Mutex
	size  int
	began time.Time // of its first call
}

// A meter counts what arrives, as [transport.Line] does.
type meter interface{ Received() int64 }

// NewWindow returns a Window for the calls over line.
func NewWindow(line meter) *Window { return NewWindowOf(line, transport.MaxFlows()) }

// NewWindowOf is [NewWindow] for at most so many calls at a time.
func NewWindowOf(line meter, most int) *Window {
	w := &Window{line: line, free: make(chan struct{}, most)}
	w.grow(leastWindow)
	return w
}

// Age returns the time since the window was first used. This counts as a use.
func (w *Window) Age() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.began.IsZero() {
		w.began = time.Now()
	}
	return time.Since(w.began)
}

// Do waits for a place in the window, and then makes the calls in asks in turn. Each may stall for up to timeout, and
// reports whether it got an answer. Do reports whether all did. The calls are timed separately, or their round trips
// would add up and look like a saturated line.
func (w *Window) Do(ctx context.Context, timeout, roundTrip time.Duration, asks ...func(context.Context) bool) bool {
	w.Age()
	select {
	case <-w.free:
	case <-ctx.Done():
		return false
	}
	var slowest time.Duration
	for _, ask := range asks {
		began := time.Now()
		answered, crowded := w.try(ctx, timeout, roundTrip, ask)
		if !answered && crowded && ctx.Err() == nil { // its packets may have been lost among the others'
			answered, _ = w.try(ctx, timeout, roundTrip, ask)
		}
		if !answered {
			w.free <- struct{}{}
			return false
		}
		slowest = max(slowest, time.Since(began))
	}
	if slowest < timeout/2 {
		w.grow(1)
	} else if w.shrink() {
		return true
	}
	w.free <- struct{}{}
	return true
}

// try makes one call, and also reports whether the line was still busy in the second half of the timeout.
func (w *Window) try(ctx context.Context, timeout, roundTrip time.Duration, ask func(context.Context) bool) (answered, crowded bool) {
	ctx, cancel := transport.WhileMoving(ctx, timeout)
	defer cancel()
	received := w.line.Received()
	idle := time.AfterFunc(idleTime+3*roundTrip, func() {
		if w.line.Received()-received < idleBytes {
			w.grow(3)
		}
	})
	defer idle.Stop()
	halfway := make(chan int64, 1)
	half := time.AfterFunc(timeout/2, func() { halfway <- w.line.Received() })
	answered = ask(ctx)
	return answered, !half.Stop() && w.line.Received()-<-halfway > busyBytes
}

func (w *Window) grow(places int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for range min(places, cap(w.free)-w.size) {
		w.size++
		w.free <- struct{}{}
	}
}

// shrink reports whether the caller's place is given up.
func (w *Window) shrink() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.size <= leastWindow {
		return false
	}
	w.size--
	return true
}

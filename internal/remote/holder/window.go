package holder

import (
	"context"
	"sync"
	"time"

	"baton/internal/connect/transport"
)

const (
	// leastWindow audits with their proofs take a second at 2 Mbit/s.
	leastWindow = 8
	// A link that has carried less than idleBytes for idleTime and three round trips is idle.
	idleBytes, idleTime = 2 << 10, 250 * time.Millisecond
)

// A Window keeps a user's audits to as many at a time as the link carries, so that none is late for the
// others' sake. It grows while answers are quick or the link is idle. It is safe for concurrent use.
type Window struct {
	link *transport.Link
	free chan struct{}

	mu   sync.Mutex
	size int
}

// NewWindow returns one for the calls over link.
func NewWindow(link *transport.Link) *Window {
	w := &Window{link: link, free: make(chan struct{}, transport.MaxFlows())}
	w.grow(leastWindow)
	return w
}

// Do waits for a place, and makes calls that may stand still for patience. ask reports whether it got an answer.
func (w *Window) Do(ctx context.Context, patience, roundTrip time.Duration, ask func(context.Context) bool) {
	select {
	case <-w.free:
	case <-ctx.Done():
		return
	}
	ctx, cancel := transport.WhileMoving(ctx, patience)
	defer cancel()
	began, received := time.Now(), w.link.Received()
	idle := time.AfterFunc(idleTime+3*roundTrip, func() {
		if w.link.Received()-received < idleBytes {
			w.grow(3)
		}
	})
	defer idle.Stop()
	switch answered := ask(ctx); {
	case answered && time.Since(began) < patience/2:
		w.grow(1)
	case answered && w.shrink():
		return
	}
	w.free <- struct{}{}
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

package relay

import (
	"context"
	"slices"
	"sync"
	"time"

	"baton/internal/core/identity"
	"baton/internal/core/wire"
)

const (
	maxWaiting = 256
	// A request that has waited this long is told that the relay is busy.
	gateWait  = time.Second
	busyRetry = 100 * time.Millisecond
	// One turn in this many goes to whoever has waited longest, so that routine
	// repair and handoffs have a share of a relay that is always busy.
	fairTurn = 4
)

func errBusy() *wire.Refusal {
	return &wire.Refusal{Code: wire.Busy, Reason: "the relay is busy", RetryAfter: busyRetry}
}

// A gate bounds what requests hold of one resource. Those that must wait go by
// priority, and within one to the caller that holds least. No caller gets more
// than three quarters of the resource or of the queue.
type gate struct {
	size int

	mu      sync.Mutex
	used    int
	callers map[identity.ID]int
	queue   []*waiter // oldest first
	turns   int
}

type waiter struct {
	from     identity.ID
	priority wire.Priority
	weight   int
	granted  chan struct{}
}

func newGate(size int) *gate { return &gate{size: size, callers: map[identity.ID]int{}} }

// enter takes weight of the resource until leave is called, or refuses as busy.
func (g *gate) enter(ctx context.Context, from identity.ID, priority wire.Priority, weight int) (leave func(), err error) {
	w := &waiter{from, priority, min(weight, g.size), make(chan struct{})}
	leave = func() { g.leave(w) }
	if !g.enqueue(w) {
		return nil, errBusy()
	}
	select {
	case <-w.granted:
		return leave, nil
	case <-time.After(gateWait):
	case <-ctx.Done():
	}
	if g.giveUp(w) {
		return nil, errBusy()
	}
	return leave, nil
}

func (g *gate) enqueue(w *waiter) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	own := 0
	for _, other := range g.queue {
		if other.from == w.from {
			own++
		}
	}
	if len(g.queue) >= maxWaiting || own >= maxWaiting*3/4 {
		return false
	}
	g.queue = append(g.queue, w)
	g.grant()
	return true
}

// giveUp reports false if w was granted meanwhile.
func (g *gate) giveUp(w *waiter) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	i := slices.Index(g.queue, w)
	if i >= 0 {
		g.queue = slices.Delete(g.queue, i, i+1)
		g.grant()
	}
	return i >= 0
}

func (g *gate) leave(w *waiter) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.used -= w.weight
	if g.callers[w.from] -= w.weight; g.callers[w.from] == 0 {
		delete(g.callers, w.from)
	}
	g.grant()
}

func (g *gate) grant() {
	for i := g.next(); i >= 0 && g.used+g.queue[i].weight <= g.size; i = g.next() {
		w := g.queue[i]
		g.queue = slices.Delete(g.queue, i, i+1)
		g.used += w.weight
		g.callers[w.from] += w.weight
		g.turns++
		close(w.granted)
	}
}

// next returns the place in the queue of the waiter whose turn it is, or -1.
func (g *gate) next() int {
	best, bestHeld := -1, 0
	for i, w := range g.queue {
		held := g.callers[w.from]
		if held > 0 && held+w.weight > g.size*3/4 {
			continue
		}
		if g.turns%fairTurn == fairTurn-1 {
			return i
		}
		if best < 0 || w.priority > g.queue[best].priority || w.priority == g.queue[best].priority && held < bestHeld {
			best, bestHeld = i, held
		}
	}
	return best
}

package relay

import (
	"context"
	"slices"
	"sync"
	"time"

	"baton/internal/core/share"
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

// weights say how much of a gate an account may hold, against others, before its
// priority stops putting it first. So a priority that is only claimed gains little.
var weights = [...]int64{wire.Handoff: 1, wire.Repair: 4, wire.Receiving: 16, wire.Endangered: 32}

// A gate bounds what requests hold of one resource, and its queue. Those that must
// wait go by what their account holds, for their priority's weight.
type gate struct {
	size int

	mu            sync.Mutex
	held, waiting *share.Split
	queue         []*waiter // oldest first
	turns         int
}

type waiter struct {
	from     share.Account
	priority wire.Priority
	cost     int64
	granted  chan struct{}
}

func (w *waiter) fits(resource *share.Split, cost int64) bool {
	return resource.Fits(w.from, w.priority.Repairs(), cost)
}

func (w *waiter) add(resource *share.Split, cost int64) {
	resource.Add(w.from, w.priority.Repairs(), cost)
}

// newGate returns a gate to what repair has no need of.
func newGate(size int) *gate {
	return &gate{size: size, held: share.NewWhole(int64(size)), waiting: share.NewWhole(maxWaiting)}
}

// newSplitGate returns a gate of which repair keeps a part.
func newSplitGate(size int) *gate {
	return &gate{size: size, held: share.NewSplit(int64(size)), waiting: share.NewSplit(maxWaiting)}
}

// enter takes cost of the resource until leave is called, or refuses as busy.
func (g *gate) enter(ctx context.Context, from share.Account, priority wire.Priority, cost int) (leave func(), err error) {
	w := &waiter{from, priority, int64(cost), make(chan struct{})}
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
	if !w.fits(g.waiting, 1) {
		return false
	}
	w.add(g.waiting, 1)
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
		g.dequeue(i)
	}
	return i >= 0
}

func (g *gate) leave(w *waiter) {
	g.mu.Lock()
	defer g.mu.Unlock()
	w.add(g.held, -w.cost)
	g.grant()
}

func (g *gate) dequeue(i int) *waiter {
	w := g.queue[i]
	g.queue = slices.Delete(g.queue, i, i+1)
	w.add(g.waiting, -1)
	return w
}

func (g *gate) grant() {
	for i := g.next(); i >= 0; i = g.next() {
		w := g.dequeue(i)
		w.add(g.held, w.cost)
		g.turns++
		close(w.granted)
	}
}

// next returns the place in the queue of the waiter whose turn it is, or -1.
func (g *gate) next() int {
	best, least := -1, 0.0
	for i, w := range g.queue {
		if !w.fits(g.held, w.cost) {
			continue
		}
		if g.turns%fairTurn == fairTurn-1 {
			return i
		}
		if load := float64(g.held.Held(w.from)+w.cost) / float64(weights[w.priority]); best < 0 || load < least {
			best, least = i, load
		}
	}
	return best
}

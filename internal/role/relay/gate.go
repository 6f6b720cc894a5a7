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
	// One turn in this many goes to whoever has waited longest, so that nobody waits in vain.
	fairTurn = 4
)

func errBusy() *wire.Refusal {
	return &wire.Refusal{Code: wire.Busy, Reason: "the relay is busy", RetryAfter: busyRetry}
}

// A gate is a fair semaphore. It bounds how much of one resource requests hold, and how many of them wait. The
// waiter whose account holds least goes first.
type gate struct {
	mu            sync.Mutex
	held, waiting *share.Pool
	queue         []*waiter // oldest first
	turns         int
}

type waiter struct {
	from    share.Account
	cost    int64
	granted chan struct{}
}

func newGate(size int) *gate {
	return &gate{held: share.NewPool(int64(size)), waiting: share.NewPool(maxWaiting)}
}

// enter takes cost of the resource until leave is called, or refuses as busy.
func (g *gate) enter(ctx context.Context, from share.Account, cost int) (leave func(), err error) {
	w := &waiter{from, int64(cost), make(chan struct{})}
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
	if !g.waiting.Fits(w.from, 1) {
		return false
	}
	g.waiting.Add(w.from, 1)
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
	g.held.Add(w.from, -w.cost)
	g.grant()
}

func (g *gate) dequeue(i int) *waiter {
	w := g.queue[i]
	g.queue = slices.Delete(g.queue, i, i+1)
	g.waiting.Add(w.from, -1)
	return w
}

func (g *gate) grant() {
	for i := g.next(); i >= 0; i = g.next() {
		w := g.dequeue(i)
		g.held.Add(w.from, w.cost)
		g.turns++
		close(w.granted)
	}
}

// next returns the place in the queue of the waiter whose turn it is, or -1.
func (g *gate) next() int {
	best, least := -1, int64(0)
	for i, w := range g.queue {
		if !g.held.Fits(w.from, w.cost) {
			continue
		}
		if g.turns%fairTurn == fairTurn-1 {
			return i
		}
		if load := g.held.Held(w.from) + w.cost; best < 0 || load < least {
			best, least = i, load
		}
	}
	return best
}

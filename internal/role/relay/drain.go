package relay

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/wire"
	"baton/internal/mech/lotstore"
	"baton/internal/mech/progress"
)

const (
	leastDrainInterval = 250 * time.Millisecond
	mostDrainInterval  = 5 * time.Second
	// A drained relay stays this long, so that its operator hears of it.
	drainLinger  = 4 * leastDrainInterval
	maxDrainAsks = 16
)

// A drain lasts until the process ends. A relay that starts again is an ordinary one.
type drain struct {
	begun    chan struct{}
	begin    func()
	left     atomic.Int64
	finished atomic.Bool
}

func newDrain() *drain {
	d := &drain{begun: make(chan struct{})}
	d.begin = sync.OnceFunc(func() { close(d.begun) })
	return d
}

func (d *drain) active() bool {
	select {
	case <-d.begun:
		return true
	default:
		return false
	}
}

func (r *relay) serveDrain(ctx context.Context, from identity.ID, _ wire.None) (Status, error) {
	if from == r.node.Key.ID() && !r.drain.active() {
		r.drain.left.Store(int64(r.store.Usage().Signed))
		r.drain.begin()
		r.follower.CheckInNow()
	}
	return r.serveStatus(ctx, from, wire.None{})
}

// awaitDrain returns [ErrDrained] once one round has shown k other holders for
// every lot. The keepers do the mending, as they no longer count this relay.
func (r *relay) awaitDrain(ctx context.Context) error {
	select {
	case <-r.drain.begun:
	case <-ctx.Done():
		return nil
	}
	r.log.Info("draining")
	for interval := leastDrainInterval; progress.Sleep(ctx, interval) == nil; interval = min(interval*9/8, mostDrainInterval) {
		left := 0
		for _, id := range r.store.Deliveries() {
			left += r.stillNeeded(ctx, id)
		}
		r.drain.left.Store(int64(left))
		if left == 0 {
			r.drain.finished.Store(true)
			_ = progress.Sleep(ctx, drainLinger)
			return ErrDrained
		}
	}
	return nil
}

// stillNeeded returns how many of the relay's lots of a delivery lack k other holders.
func (r *relay) stillNeeded(ctx context.Context, id delivery.ID) (left int) {
	shelf, a, err := r.shelf(id)
	if wire.Released.Has(err) || errors.Is(err, lotstore.ErrAbsent) {
		return 0
	} else if err != nil {
		return 1
	}
	for _, lot := range shelf.Filling() {
		lot.Abandon()
	}
	left = len(shelf.Filling()) // those that are being synced
	mine := indexes(shelf.Signed())
	if mine.Len() == 0 {
		return left
	}
	found, err := r.finder(a).Find(ctx, r.follower.Roster())
	r.refused(id, err)
	var mu sync.Mutex
	volunteers := map[int]map[string]bool{}
	for lot := range mine.All() {
		volunteers[lot] = map[string]bool{}
	}
	var group errgroup.Group
	group.SetLimit(maxDrainAsks)
	for _, other := range found.All() {
		shared := firstShared(other.Record.Lots, mine)
		if shared < 0 {
			continue
		}
		group.Go(func() error {
			answer, volunteer, counts := r.ask(ctx, a, other.Peer, shared)
			mu.Lock()
			defer mu.Unlock()
			for lot := range answer.Lots.All() {
				if counts && mine.Has(lot) {
					volunteers[lot][volunteer] = true
				}
			}
			return nil
		})
	}
	_ = group.Wait() // nothing fails
	for _, holders := range volunteers {
		if len(holders) < a.Copies {
			left++
		}
	}
	return left
}

func firstShared(a, b delivery.LotSet) int {
	for lot := range a.All() {
		if b.Has(lot) {
			return lot
		}
	}
	return -1
}

package relay

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/connect/transport"
	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/placement"
	"baton/internal/core/repair"
	"baton/internal/core/wire"
	"baton/internal/engine/hold"
	"baton/internal/storage/lotstore"
	"baton/internal/storage/nodedir"
	"baton/internal/system/disk"
	"baton/internal/system/wait"
)

const (
	leastDrainInterval = 250 * time.Millisecond
	mostDrainInterval  = 5 * time.Second
	// A drained relay stays this long, so that its operator hears of it.
	drainLinger  = 4 * leastDrainInterval
	maxDrainAsks = 16
)

// drainFile, in the node's folder, makes a relay that starts again go on draining.
// It is not in the store, whose failing disk may be the reason for the drain.
const drainFile = "draining"

// A drain lasts until the shift ends.
type drain struct {
	begun    chan struct{}
	begin    func()
	ordered  atomic.Bool // by the operator, for good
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
	if from == r.node.Key.ID() {
		if !r.drain.ordered.Swap(true) {
			r.beginDrain()
			r.follower.CheckInNow()
		}
		r.noteDrain()
	}
	return r.serveStatus(ctx, from, wire.None{})
}

// noteDrain is for every order, since the last may have been cancelled, or not saved.
func (s *shifts) noteDrain() {
	path := filepath.Join(s.Node.Dir, drainFile)
	_, err := os.Stat(path)
	if err != nil {
		err = disk.WriteFile(path, nil, 0o600)
	}
	if !s.drainUnsaved.Swap(err != nil) && err != nil {
		s.Log.Warn(drainUnsavedText, "err", err)
	}
}

const drainUnsavedText = "the order to drain can't be saved; after a restart, give it again"

// toldToDrain takes only a file that is known to be absent for no order.
func toldToDrain(node *nodedir.Node) bool {
	_, err := os.Stat(filepath.Join(node.Dir, drainFile))
	return !errors.Is(err, fs.ErrNotExist)
}

func (r *relay) beginDrain() {
	usage := r.store.Usage()
	r.drain.left.Store(int64(usage.Signed + usage.Damaged))
	r.drain.begin()
	r.host.Post(hold.Drain{OnlyRelays: r.standing.Load().ForLimit})
}

// resumeDrain goes on with the drain of an earlier start, if there was one.
func (r *relay) resumeDrain() {
	if toldToDrain(r.node) {
		r.drain.ordered.Store(true)
		r.log.Info("the relay was told to drain; to keep it, run `baton relay drain --cancel` and start it again")
		r.beginDrain()
	}
}

// CancelDrain makes the relay an ordinary one from its next start. It reports
// whether it was told to drain.
func CancelDrain(node *nodedir.Node) (bool, error) {
	err := os.Remove(filepath.Join(node.Dir, drainFile))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err == nil {
		err = disk.SyncDir(node.Dir)
	}
	return true, fault.Local.Wrap(err)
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
	began := time.Now()
	for interval := leastDrainInterval; wait.Sleep(ctx, interval) == nil; interval = min(interval*9/8, mostDrainInterval) {
		left := 0
		for _, id := range r.store.Deliveries() {
			left += r.stillNeeded(ctx, id, time.Since(began) > repair.NewPolicy(r.net.Timers).Refill)
		}
		r.drain.left.Store(int64(left))
		if left == 0 {
			if r.drain.finished.Store(true); r.drain.ordered.Load() { // one that only rests keeps its lots, and comes back
				r.follower.SayDrained()
			}
			_ = wait.Sleep(ctx, drainLinger)
			return ErrDrained
		}
	}
	return nil
}

// stillNeeded returns how many of the relay's lots of a delivery lack k other
// copies that count. Damaged ones count too, as their sound rows may be the last.
// With anywhere, any k copies will do: keepers make no others where a window is full.
func (r *relay) stillNeeded(ctx context.Context, id delivery.ID, anywhere bool) (left int) {
	shelf, a, err := r.shelf(id)
	if wire.Released.Has(err) || errors.Is(err, lotstore.ErrAbsent) {
		return 0
	} else if err != nil {
		return max(1, len(shelf.Signed())+len(shelf.Damaged()))
	}
	left = len(shelf.Filling())                                                     // those that are being synced
	mine := indexes(slices.Concat(shelf.Signed(), shelf.Damaged(), shelf.Signed())) // a lot may change between the two
	if mine.Len() == 0 {
		return left
	}
	relays := r.follower.Roster()
	found, err := r.finder(a).Find(ctx, relays)
	r.refused(id, err)
	holdings := make([]placement.Holding, len(found.All()))
	var group errgroup.Group
	group.SetLimit(maxDrainAsks)
	for i, other := range found.All() {
		if shared := firstShared(other.Record.Lots, mine); shared >= 0 {
			group.Go(func() error {
				if h := r.ask(ctx, a, other.Peer, askTimeout, shared); h.Lots.Has(shared) { // else it has proved nothing
					holdings[i] = h
				}
				return nil
			})
		} else if listed, ok := relays.Get(other.ID); ok { // it bears only on where others' shares are needed
			holdings[i] = placement.Holding{Relay: listed, Lots: other.Record.Lots, Placed: other.Record.Lots}
		}
	}
	_ = group.Wait() // nothing fails
	counter := placement.NewCounter(r.doubtTerms(a), relays)
	counts := counter.Exposed(counter.Count(holdings), r.silence(ctx))
	for lot := range mine.All() {
		if n := counts[lot]; n.Unreached || n.Copies < a.Copies && (!anywhere || n.Anywhere < a.Copies) {
			left++
		}
	}
	return left
}

// silence returns a test of whether a relay will be no way to a piece. It calls each that it is asked about, once.
func (r *relay) silence(ctx context.Context) func(identity.ID) bool {
	silent := map[identity.ID]bool{r.node.Key.ID(): true}
	return func(id identity.ID) bool {
		if _, asked := silent[id]; !asked {
			ctx, cancel := context.WithTimeout(ctx, askTimeout)
			defer cancel()
			listed, _ := r.follower.Roster().Get(id)
			_, err := transport.Do(ctx, r.peers, listed.Peer(), wire.Clock, wire.None{})
			silent[id] = err != nil
		}
		return silent[id]
	}
}

func firstShared(a, b delivery.LotSet) int {
	for lot := range a.All() {
		if b.Has(lot) {
			return lot
		}
	}
	return -1
}

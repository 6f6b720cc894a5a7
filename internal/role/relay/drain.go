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
	"golang.org/x/sync/semaphore"

	"baton/internal/connect/transport"
	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/placement"
	"baton/internal/core/repair"
	"baton/internal/core/roster"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/engine/hold"
	"baton/internal/remote/lookup"
	"baton/internal/storage/lotstore"
	"baton/internal/storage/nodedir"
	"baton/internal/system/disk"
	"baton/internal/system/wait"
)

const (
	leastDrainInterval = 250 * time.Millisecond
	mostDrainInterval  = 5 * time.Second
	// A drained relay stays this long, so that its operator hears of it.
	drainLinger = 4 * leastDrainInterval
	// maxDrainAsks bounds the deliveries that a drain counts at once, and their audits in all.
	maxDrainAsks = 16
)

// drainFile, in the node's folder, makes a relay that starts again go on draining.
// It is not in the store, whose failing disk may be the reason for the drain.
const drainFile = "draining"

// A drain is the state of a relay that is handing its lots on to other relays. It lasts until the shift ends.
type drain struct {
	begun    chan struct{}
	begin    func()
	ordered  atomic.Bool // by the operator, for good
	left     atomic.Int64
	finished atomic.Bool

	portNeeded atomic.Bool // see [wire.RelayStatus]
	onlyRelays atomic.Bool // see [relay.reserveLimit]
	stuck      atomic.Bool // it leaves for its monthly limit, and nobody takes its lots

	// Only [relay.awaitDrain] uses these.
	began, advanced time.Time
	grants          map[delivery.ID]*statement.Admitted // of deliveries with missing lots

	spares spares

	audits   *semaphore.Weighted
	mu       sync.Mutex
	unproved map[holderOf]time.Time // since when a holder has failed to prove a lot to this relay
}

type holderOf struct {
	delivery delivery.ID
	relay    identity.ID
}

func newDrain() *drain {
	d := &drain{begun: make(chan struct{}), audits: semaphore.NewWeighted(maxDrainAsks), grants: map[delivery.ID]*statement.Admitted{}, unproved: map[holderOf]time.Time{}}
	d.spares.deliveries = map[delivery.ID]*deliverySpares{}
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

// noteDrain saves the order to drain. It is called for every order, since the previous order may have been
// cancelled, or not saved.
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

// toldToDrain reports whether the order to drain is saved. Unless the file is known to be absent, it reports true.
func toldToDrain(node *nodedir.Node) bool {
	_, err := os.Stat(filepath.Join(node.Dir, drainFile))
	return !errors.Is(err, fs.ErrNotExist)
}

// lotsHeld returns the number of lots that the relay answers for.
func (r *relay) lotsHeld() int {
	usage := r.store.Usage()
	return usage.Signed + usage.Damaged + usage.Missing
}

func (r *relay) beginDrain() {
	r.drain.left.Store(int64(r.lotsHeld()))
	r.drain.begin()
	r.reserveLimit(r.allowanceStatus.Load().ForLimit)
}

// mayHandOn reports whether the drain has lately advanced, and some relay answers that could take lots.
func (r *relay) mayHandOn(ctx context.Context, policy repair.Policy) bool {
	silent := r.silence(ctx)
	return time.Since(r.drain.advanced) < roster.KeeperCount*policy.Turn &&
		slices.ContainsFunc(r.follower.Roster().Relays(), func(other roster.Relay) bool { return other.Counts() && other.Free > 0 && !silent(other.ID) })
}

// reserveLimit sets whether the relay refuses users, to keep the rest of its monthly limit for handing on.
func (r *relay) reserveLimit(reserve bool) {
	r.drain.onlyRelays.Store(reserve)
	r.host.Post(hold.Drain{OnlyRelays: reserve})
}

// resumeDrain goes on with the drain of an earlier start, if there was one.
func (r *relay) resumeDrain() {
	if toldToDrain(r.node) {
		r.drain.ordered.Store(true)
		r.log.Info("the relay was told to drain; to keep it, run `baton relay drain --cancel` and start it again")
		r.beginDrain()
	}
}

// CancelDrain deletes the order to drain, with effect from the relay's next start. It reports whether there was one.
func CancelDrain(node *nodedir.Node) (bool, error) {
	forgetDrained(node)
	err := os.Remove(filepath.Join(node.Dir, drainFile))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err == nil {
		err = disk.SyncDir(node.Dir)
	}
	return true, fault.Local.Wrap(err)
}

// awaitDrain ends the shift once one round has shown k other holders for every lot. The keepers order the new copies,
// as they no longer count this relay. Only a round that began after the operator's order returns [ErrDrained], since
// the rounds before a rest check less.
func (r *relay) awaitDrain(ctx context.Context) error {
	select {
	case <-r.drain.begun:
	case <-ctx.Done():
		return nil
	}
	r.log.Info("draining")
	d, policy := r.drain, repair.NewPolicy(r.net.Timers)
	d.began, d.advanced = time.Now(), time.Now()
	for interval := leastDrainInterval; wait.Sleep(ctx, interval) == nil; interval = min(interval*9/8, mostDrainInterval) {
		forGood := d.ordered.Load()
		left := r.lotsLeft(ctx, policy, forGood)
		if forGood { // a relay that only rests does so every day
			d.spares.endRound(policy.Turn)
		}
		if d.left.Swap(int64(left)) > int64(left) {
			d.advanced = time.Now()
		}
		forLimit := r.allowanceStatus.Load().ForLimit
		d.stuck.Store(forLimit && !r.mayHandOn(ctx, policy))
		r.reserveLimit(forLimit && !d.stuck.Load())
		d.portNeeded.Store(left == 0 && forGood && r.portIsNeeded(ctx))
		if left > 0 || d.portNeeded.Load() || forGood != d.ordered.Load() {
			continue
		}
		if !forGood || r.diskIsNew() { // a relay that only rests keeps its lots, and comes back
			return errShiftOver
		}
		r.sayDrained(ctx)
		d.finished.Store(true)
		r.noteDrained()
		_ = wait.Sleep(ctx, drainLinger)
		return ErrDrained
	}
	return nil
}

// sayDrained tells the record nodes that the drain is complete. It gives a relay that has only just started the
// time to check in.
func (r *relay) sayDrained(ctx context.Context) {
	const timeout = 10 * time.Second
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	r.follower.SayDrained()
	for ctx.Err() == nil && r.follower.Reachability() != nil && !r.follower.Refused() {
		_ = wait.Sleep(ctx, leastDrainInterval)
	}
}

// portIsNeeded reports whether some delivery, of which the relay may hold nothing, would have too few open ports
// without this relay's port.
func (r *relay) portIsNeeded(ctx context.Context) bool {
	if r.node.Relay.OutboundOnly || r.follower.Refused() { // any other port may be shut only for now
		return false
	}
	call, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	most, err := r.records.MostCopies(call)
	// Without the record nodes, the relay can't know how many copies deliveries ask for, or who else drains.
	return err != nil || portsAreTooFew(most, r.follower.Roster(), r.silence(ctx))
}

// portsAreTooFew reports whether the relays that know some format have too few open ports for its most copies.
func portsAreTooFew(most map[delivery.Format]int, relays *roster.Roster, silent func(identity.ID) bool) bool {
	for format, copies := range most {
		if placement.CheckAnsweringPorts(copies, relays.Taking(format), silent) != nil {
			return true
		}
	}
	return false
}

// lotsLeft returns how many lots the drain still waits for. Missing lots count if the relay leaves for good, since
// they may be on a disk that its volunteer would then erase.
func (r *relay) lotsLeft(ctx context.Context, policy repair.Policy, forGood bool) (left int) {
	var needed atomic.Int64
	var group errgroup.Group // side by side, since under churn all lots are whole only for moments
	group.SetLimit(maxDrainAsks)
	for _, id := range r.store.Deliveries() {
		group.Go(func() error {
			needed.Add(int64(r.stillNeeded(ctx, id, policy)))
			return nil
		})
	}
	_ = group.Wait() // nothing fails
	if left = int(needed.Load()); !forGood {
		return left
	}
	for id, lots := range r.store.Missing() { // after the others, since a lot may be found missing meanwhile
		if r.drain.grants[id] == nil {
			r.drain.grants[id] = r.grantOf(ctx, id)
		}
		if a := r.drain.grants[id]; a != nil {
			left += r.lackingCopies(ctx, a, lots, policy)
		} else {
			left += lots.Len()
		}
	}
	// A relay that the record nodes no longer answer keeps its last roster, whose relays may have been withdrawn since.
	if !r.follower.Fresh() || r.follower.Refused() {
		return max(left, r.lotsHeld())
	}
	return left
}

// grantOf returns a delivery's grant from the store, or else from its keepers, or nil.
func (r *relay) grantOf(ctx context.Context, id delivery.ID) *statement.Admitted {
	if _, a, err := r.lotsOf(id); err == nil {
		return a
	}
	return r.askForGrant(ctx, id)
}

// stillNeeded returns how many of the stored lots of a delivery the drain waits for.
// Damaged ones count too, as their sound rows may be the last.
func (r *relay) stillNeeded(ctx context.Context, id delivery.ID, policy repair.Policy) (left int) {
	stored, a, err := r.lotsOf(id)
	if wire.Released.Has(err) || errors.Is(err, lotstore.ErrAbsent) {
		return 0
	} else if err != nil {
		return max(1, len(stored.Signed())+len(stored.Damaged()))
	}
	left = len(stored.Filling())                                                       // those that are being synced
	mine := indexes(slices.Concat(stored.Signed(), stored.Damaged(), stored.Signed())) // Signed is read twice, since a lot may change state between two calls
	return left + r.lackingCopies(ctx, a, mine, policy)
}

// lackingCopies returns how many of the lots in mine lack k other copies that count. After a while any k copies
// will do: keepers make no more copies where a window is full.
func (r *relay) lackingCopies(ctx context.Context, a *statement.Admitted, mine delivery.LotSet, policy repair.Policy) (left int) {
	if mine.Len() == 0 {
		return 0
	}
	id, relays := a.ID, r.follower.Roster()
	found, err := r.finder(a).Find(ctx, relays)
	r.refused(id, err)
	holdings, unproved := make([]placement.Holding, len(found.All())), make([]bool, len(found.All()))
	detoured := make([]bool, len(found.All()))
	var group errgroup.Group
	group.SetLimit(maxDrainAsks)
	for i, other := range found.All() {
		listed, ok := relays.Get(other.ID)
		if !ok || other.ID == r.node.Key.ID() {
			continue
		}
		holdings[i] = placement.Holding{Relay: listed, Lots: other.Record.Lots, Placed: other.Record.Lots}
		if shared := firstShared(other.Record.Lots, mine); shared >= 0 { // else it bears only on where others' shares are needed
			group.Go(func() error {
				var h placement.Holding
				if r.drain.audits.Acquire(ctx, 1) == nil {
					h, detoured[i] = r.askAnyWay(ctx, a, other, shared)
					r.drain.audits.Release(1)
				}
				if unproved[i] = !h.Lots.Has(shared); !unproved[i] {
					holdings[i] = h
				}
				return nil
			})
		}
	}
	_ = group.Wait() // nothing fails
	// Keepers make no further copy while they count a holder, even if that holder gives this relay no proof. So
	// the relay takes the keepers' word for the holder, once they have named it for as long as they need to audit
	// it.
	vouched := map[identity.ID]bool{}
	for i, other := range found.All() {
		unprovedFor := r.drain.note(holderOf{id, other.ID}, unproved[i] && other.Current && other.Agreed && r.follower.Fresh())
		if vouched[other.ID] = unprovedFor > policy.Audit+policy.Proof; unproved[i] && !vouched[other.ID] {
			holdings[i] = placement.Holding{}
		} else if detoured[i] {
			vouched[other.ID] = true
		}
	}
	silent := r.silence(ctx)
	counter := placement.NewCounter(r.doubtTerms(a), relays)
	counts := counter.Exposed(counter.Count(holdings), func(id identity.ID) bool { return !vouched[id] && silent(id) })
	short, bare := sortLots(mine, counts, a.Copies, time.Since(r.drain.began) > policy.Refill)
	if wanted := r.drain.spares.note(id, mine.Without(short), short); wanted != nil {
		r.orderSpares(ctx, a, wanted, bare, holdings)
	}
	return short.Len()
}

// sortLots returns those of mine that lack copies, and those that have none to spare. anywhere lets any copies do.
func sortLots(mine delivery.LotSet, counts []placement.Count, copies int, anywhere bool) (_, _ delivery.LotSet) {
	var short, bare []int
	for lot := range mine.All() {
		if lot >= len(counts) { // a stray file's name
			continue
		}
		if n := counts[lot]; n.Unreached || n.Copies < copies && (!anywhere || n.Anywhere < copies) {
			short = append(short, lot)
		} else if n.Copies == copies {
			bare = append(bare, lot)
		}
	}
	return delivery.Lots(short...), delivery.Lots(bare...)
}

// askAnyWay audits a holder directly, or else through a keeper if all keepers count that holder.
func (r *relay) askAnyWay(ctx context.Context, a *statement.Admitted, other lookup.Holder, lot int) (h placement.Holding, detoured bool) {
	if h = r.ask(ctx, a, other.Peer, r.drain.timeout(), lot).Holding; h.Lots.Has(lot) || !other.Current || !other.Agreed {
		return h, false
	}
	return r.askAround(ctx, a, other.Peer, lot), true
}

// timeout returns how long the drain waits for an audit. It grows with the drain's age, since the audits may be
// sharing a slow line.
func (d *drain) timeout() time.Duration {
	const share, most = 8, time.Minute
	return min(askTimeout+time.Since(d.began)/share, most)
}

// note returns for how long a holder has now been unproved.
func (d *drain) note(h holderOf, unproved bool) time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !unproved {
		delete(d.unproved, h)
		return 0
	}
	if d.unproved[h].IsZero() {
		d.unproved[h] = time.Now()
	}
	return time.Since(d.unproved[h])
}

// silence returns a function that reports whether a relay fails to answer. This relay itself always counts as
// silent. The function calls each other relay at most once.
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

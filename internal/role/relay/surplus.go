package relay

import (
	"context"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/network"
	"baton/internal/core/placement"
	"baton/internal/core/repair"
	"baton/internal/core/statement"
	"baton/internal/storage/lotstore"
	"baton/internal/system/wait"
)

// A full relay gives up for a round once so many of its deliveries have shown no surplus.
const mostFruitless = 16

// trim drops surplus copies while the relay is nearly full; see [placement.Counter.Surplus]. A lot is off the
// record for a round before it is judged again and deleted. So if several holders count on each other's copies,
// the last to withdraw its copy sees that the others have withdrawn theirs.
func (r *relay) trim(ctx context.Context) error {
	var aside []*lotstore.Lot
	for wait.Sleep(ctx, repair.NewPolicy(r.net.Timers).Audit) == nil {
		excess := placement.Excess(r.store.Capacity, r.store.Usage().Bytes)
		if excess > 0 && !r.spaceIsWanted() {
			excess = r.overCapacity()
		}
		for _, lot := range aside {
			if !r.isSurplus(ctx, lot) {
				lot.TakeBack()
			} else if lot.DropSurplus() {
				excess -= lot.Bytes()
				r.metrics.trimmedBytes.Add(float64(lot.Bytes()))
			}
		}
		r.chooseShed(ctx)
		aside = r.setAside(ctx, excess)
	}
	return nil
}

func (r *relay) spaceIsWanted() bool {
	roster := r.follower.Roster()
	self, _ := roster.Get(r.node.Key.ID())
	return placement.SpaceIsWanted(roster, self.Region)
}

// setAside withdraws about so many bytes of surplus, if it finds them.
func (r *relay) setAside(ctx context.Context, bytes int64) (aside []*lotstore.Lot) {
	ids, fruitless := slices.DeleteFunc(r.store.Deliveries(), r.sheds), 0
	rand.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	for ids = append(slices.Collect(maps.Keys(*r.shed.Load())), ids...); len(ids) > 0 && bytes > 0 && fruitless < mostFruitless; ids = ids[1:] {
		before := len(aside)
		for _, lot := range r.crowdedLots(ctx, ids[0], math.MaxInt) {
			if bytes > 0 && r.isSurplus(ctx, lot) && lot.SetAside() {
				aside, bytes = append(aside, lot), bytes-lot.Bytes()
			}
		}
		if len(aside) == before && !r.sheds(ids[0]) {
			fruitless++
		}
	}
	return aside
}

// crowdedLots returns the relay's lots of a delivery for which the keepers know k other holders, or enough if that is less.
func (r *relay) crowdedLots(ctx context.Context, id delivery.ID, enough int) []*lotstore.Lot {
	stored, a, err := r.lotsOf(id)
	if err != nil || !r.mayTrim(a) {
		return nil
	}
	lots := stored.Signed()
	if len(lots) == 0 {
		return nil
	}
	found, err := r.finder(a).FindLots(ctx, r.follower.Roster(), indexes(lots))
	r.refused(id, err)
	return slices.DeleteFunc(lots, func(lot *lotstore.Lot) bool { return len(r.others(found.Of(lot.Index()))) < min(a.Copies, enough) })
}

// mayTrim reports whether the relay's copies of a delivery can be surplus at all. If the relay does not know that it
// is an allowed holder, others may, and count on it.
func (r *relay) mayTrim(a *statement.Admitted) bool {
	return !placement.TermsOf(a).Unplaced && r.allows(a, r.node.Key.ID())
}

// isSurplus reports whether k holders that come before this relay have just proved the lot.
func (r *relay) isSurplus(ctx context.Context, lot *lotstore.Lot) bool {
	return r.betterHolders(ctx, lot, func(c *placement.Counter) placement.Rule { return c.Surplus }) != nil
}

// betterHolders returns the holders that have just proved the lot, and by which a rule lets this relay's copy go.
func (r *relay) betterHolders(ctx context.Context, lot *lotstore.Lot, rule func(*placement.Counter) placement.Rule) []placement.Witness {
	a, index, relays, asked := lot.Admitted(), lot.Index(), r.follower.Roster(), time.Now()
	self, listed := relays.Get(r.node.Key.ID())
	if !listed {
		return nil
	}
	stripe := a.Geometry.Stripe(index)
	found, stripeLots := r.findStripe(ctx, a, stripe), map[string]int{}
	for column := range a.Geometry.Width() {
		for _, holder := range r.others(found.Of(a.Geometry.Lot(stripe, column))) {
			stripeLots[holder.Relay.Volunteer]++
		}
	}
	counter := placement.NewCounter(r.terms(a), relays)
	own := placement.Witness{Relay: &self, Placed: r.placement(a.ID).Lots.Has(index), Sheds: r.shedLots(a.ID).Has(index)}
	// Only the holders know whether they were placed, and a proof costs them a read.
	witnesses := r.others(found.Of(index))
	for _, audit := range [][]int{nil, {index}} {
		witnesses = rule(counter)(index, own, r.hear(ctx, a, index, witnesses, stripeLots, audit))
	}
	// The three rounds of calls end within this time, unless the relay was paused or its computer slept.
	if wait.Since(asked) >= 4*askTimeout {
		return nil
	}
	return witnesses
}

// hear asks each of the holders, and returns those that confirm that they keep the lot and pass the audit.
func (r *relay) hear(ctx context.Context, a *statement.Admitted, lot int, holders []placement.Witness, stripeLots map[string]int, audit []int) []placement.Witness {
	heard := make([]placement.Witness, len(holders))
	var asking sync.WaitGroup
	for i, holder := range holders {
		asking.Go(func() {
			if h := r.ask(ctx, a, holder.Relay.Peer(), askTimeout, audit...).kept(); h.Lots.Has(lot) {
				heard[i] = placement.Witness{Relay: &h.Relay, Placed: h.Placed.Has(lot), StripeLots: stripeLots[h.Relay.Volunteer]}
			}
		})
	}
	asking.Wait()
	return slices.DeleteFunc(heard, func(w placement.Witness) bool { return w.Relay == nil })
}

// others returns the peers that are on the roster, without this relay.
func (r *relay) others(peers []network.Peer) (others []placement.Witness) {
	relays := r.follower.Roster()
	for _, peer := range peers {
		if listed, ok := relays.Get(peer.ID); ok && peer.ID != r.node.Key.ID() {
			others = append(others, placement.Witness{Relay: &listed})
		}
	}
	return others
}

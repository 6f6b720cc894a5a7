package relay

import (
	"context"
	"slices"
	"sync"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/placement"
	"baton/internal/core/statement"
	"baton/internal/remote/lookup"
	"baton/internal/storage/lotstore"
)

// A shedding is the lots that a relay hands on to come within its capacity.
type shedding map[delivery.ID]delivery.LotSet

// overCapacity returns the bytes that the relay holds beyond a capacity that its volunteer has lowered.
func (r *relay) overCapacity() int64 { return max(0, r.store.Usage().Bytes-r.store.Capacity) }

// chooseShed picks enough lots to bring the relay within its capacity. It names those in its answers, so their keepers
// have them copied elsewhere, and [relay.trim] then finds its own copies surplus.
func (r *relay) chooseShed(ctx context.Context) {
	shed, plan := shedding{}, shedPlan{over: r.overCapacity(), planned: map[identity.ID]int64{}}
	ids := slices.SortedFunc(slices.Values(r.store.Deliveries()), delivery.Compare) // so that each round picks the same
	for ; plan.over > 0 && len(ids) > 0; ids = ids[1:] {
		if stored, a, err := r.lotsOf(ids[0]); err == nil && r.mayTrim(a) {
			if lots := r.lotsToShed(ctx, a, stored, &plan); lots.Len() > 0 {
				shed[a.ID] = lots
			}
		}
	}
	r.shed.Store(&shed)
}

func (r *relay) shedLots(id delivery.ID) delivery.LotSet { return (*r.shed.Load())[id] }

func (r *relay) sheds(id delivery.ID) bool { return r.shedLots(id).Len() > 0 }

// lotsToShed returns as many of the stored lots as the plan still needs, among those that could have all their copies on other relays.
//
// Other holders of a lot may be above their capacity too, and choose at the same moment. Of those, the relay counts
// only on the ones whose copies come before its own. So no two count on each other, and the last can always go.
func (r *relay) lotsToShed(ctx context.Context, a *statement.Admitted, stored *lotstore.DeliveryLots, plan *shedPlan) delivery.LotSet {
	relays, mine := r.follower.Roster(), indexes(stored.Signed())
	self, listed := relays.Get(r.node.Key.ID())
	found, err := r.finder(a).FindLots(ctx, relays, mine)
	if err != nil || !listed {
		return delivery.LotSet{}
	}
	counter, fellows := placement.NewCounter(r.terms(a), relays), r.fellowHolders(ctx, a, found)
	placed, begun := r.placement(a.ID).Lots, mine.Intersect(r.shedLots(a.ID))
	var lots []int
	for _, lot := range slices.AppendSeq(slices.Collect(begun.All()), mine.Without(begun).All()) {
		if plan.over <= 0 {
			break
		}
		own, staying := placement.Witness{Relay: &self, Placed: placed.Has(lot)}, map[string]bool{}
		for _, h := range fellows {
			if h.Lots.Has(lot) && (!h.aboveCapacity || counter.Before(lot, placement.Witness{Relay: &h.Relay, Placed: h.Placed.Has(lot)}, own)) {
				staying[h.Relay.Volunteer] = true
			}
		}
		if file := stored.Lot(lot); file != nil && plan.add(counter, file, staying) {
			lots = append(lots, lot)
		}
	}
	return delivery.Lots(lots...)
}

// fellowHolders returns what the other holders keep. It asks only those that have no room, since no other hands lots on.
func (r *relay) fellowHolders(ctx context.Context, a *statement.Admitted, found lookup.Holders) []testimony {
	relays, fellows := r.follower.Roster(), make([]testimony, len(found.All()))
	var asking sync.WaitGroup
	for i, h := range found.All() {
		if listed, _ := relays.Get(h.ID); listed.Counts() && listed.Free > 0 && h.ID != r.node.Key.ID() {
			fellows[i].Holding = placement.Holding{Relay: listed, Lots: h.Record.Lots}
		} else {
			asking.Go(func() { fellows[i] = r.ask(ctx, a, h.Peer, askTimeout).kept() })
		}
	}
	asking.Wait()
	return fellows
}

// A shedPlan finds room on other relays for the lots of one round.
type shedPlan struct {
	over    int64                 // bytes that have no place yet
	planned map[identity.ID]int64 // bytes for each relay
}

// add reports whether there is room for the copies that a lot needs beside those of the staying volunteers, and takes it.
func (p *shedPlan) add(counter *placement.Counter, lot *lotstore.Lot, staying map[string]bool) bool {
	var takers []identity.ID
	bytes := lot.Bytes()
	for other := range counter.Candidates(lot.Index()) {
		if len(staying) < counter.Copies && !staying[other.Volunteer] && other.Counts() && other.Free-p.planned[other.ID] >= bytes {
			staying[other.Volunteer], takers = true, append(takers, other.ID)
		}
	}
	if len(staying) < counter.Copies {
		return false
	}
	for _, id := range takers {
		p.planned[id] += bytes
	}
	p.over -= bytes
	return true
}

package relay

import (
	"context"
	"maps"
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/placement"
	"baton/internal/core/statement"
	"baton/internal/storage/lotstore"
)

// overCapacity returns the bytes that the relay holds beyond a capacity that its volunteer has lowered.
func (r *relay) overCapacity() int64 { return max(0, r.store.Usage().Bytes-r.store.Capacity) }

// chooseShed picks enough deliveries to bring the relay within its capacity. It answers for those as a draining relay
// does, so their keepers have them copied elsewhere, and [relay.trim] then finds its own copies surplus.
func (r *relay) chooseShed(ctx context.Context) {
	var shed []delivery.ID
	planned := map[identity.ID]int64{}
	ids := slices.SortedFunc(slices.Values(r.store.Deliveries()), delivery.Compare) // so that each round picks the same
	for over := r.overCapacity(); over > 0 && len(ids) > 0; ids = ids[1:] {
		stored, a, err := r.lotsOf(ids[0])
		if err != nil || !r.mayTrim(a) || !r.othersCouldHold(ctx, a, stored.Signed(), planned) {
			continue
		}
		for _, lot := range stored.Signed() {
			over -= lot.Bytes()
		}
		shed = append(shed, a.ID)
	}
	r.shed.Store(&shed)
}

func (r *relay) sheds(id delivery.ID) bool { return slices.Contains(*r.shed.Load(), id) }

// othersCouldHold reports whether every one of lots could have all its copies on other relays, beside the bytes that are
// planned for those already. If so, it adds the new copies to planned.
func (r *relay) othersCouldHold(ctx context.Context, a *statement.Admitted, lots []*lotstore.Lot, planned map[identity.ID]int64) bool {
	relays := r.follower.Roster()
	found, err := r.finder(a).FindLots(ctx, relays, indexes(lots))
	if err != nil {
		return false
	}
	counter, plan := placement.NewCounter(r.terms(a), relays), maps.Clone(planned)
	for _, lot := range lots {
		staying := map[string]bool{}
		for _, holder := range r.others(found.Of(lot.Index())) {
			if holder.Relay.Counts() && holder.Relay.Free > 0 { // a holder with no room may be above its capacity too
				staying[holder.Relay.Volunteer] = true
			}
		}
		for other := range counter.Candidates(lot.Index()) {
			if len(staying) < a.Copies && !staying[other.Volunteer] && other.Counts() && other.Free-plan[other.ID] >= lot.Bytes() {
				staying[other.Volunteer] = true
				plan[other.ID] += lot.Bytes()
			}
		}
		if len(staying) < a.Copies {
			return false
		}
	}
	maps.Copy(planned, plan)
	return true
}

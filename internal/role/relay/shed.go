package relay

import (
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/core/statement"
)

// overCapacity returns the bytes that the relay holds beyond a capacity that its volunteer has lowered.
func (r *relay) overCapacity() int64 { return max(0, r.store.Usage().Bytes-r.store.Capacity) }

// chooseShed picks enough deliveries to bring the relay within its capacity. It answers for those as a draining relay
// does, so their keepers have them copied elsewhere, and [relay.trim] then finds its own copies surplus.
func (r *relay) chooseShed() {
	var shed []delivery.ID
	ids := slices.SortedFunc(slices.Values(r.store.Deliveries()), delivery.Compare) // so that each round picks the same
	for over := r.overCapacity(); over > 0 && len(ids) > 0; ids = ids[1:] {
		stored, a, err := r.lotsOf(ids[0])
		if err != nil || !r.mayTrim(a) || !r.othersCouldHold(a) {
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

// othersCouldHold reports whether there are enough other volunteers for all copies of a delivery.
func (r *relay) othersCouldHold(a *statement.Admitted) bool {
	others := map[string]bool{}
	for _, other := range r.follower.Roster().Within(r.terms(a).Holders).Relays() {
		if other.ID != r.node.Key.ID() && other.Counts() {
			others[other.Volunteer] = true
		}
	}
	return len(others) >= a.Copies
}

package admission

import (
	"fmt"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
)

// checkUpgraded reports whether the relays that know o's format have room for it.
func (g *Gate) checkUpgraded(o Offer, r *roster.Roster) error {
	able := r.Taking(o.Format)
	if able == r {
		return nil
	}
	const hint = "ask the network's operator to have them upgraded"
	old := len(r.Relays()) - len(able.Relays())
	if err := placement.Feasible(o.Geometry, o.Copies, able); err != nil {
		return fault.WithHint(fault.ForLackOfRelays(fault.Later.Errorf("%d of the %d relays run a baton that is too old for new deliveries: %s", old, len(r.Relays()), err.Error())), hint)
	}
	room, there := Measure(able, o.Copies, o.Geometry.LotBytes(0), g.life()).Limit, map[delivery.Format]float64{}
	for _, e := range g.offers {
		if _, known := there[e.format]; !known {
			there[e.format] = min(1, float64(usable(able))/float64(max(1, usable(r.Taking(e.format)))))
		}
		room -= int64(there[e.format] * float64(e.charge.stored))
	}
	if need := Stored(o.Geometry, o.Copies); need > room {
		return fault.WithHint(fault.Later.Errorf("the network is full: the package needs %s and there is room for %s, since %d of the %d relays run a baton that is too old for new deliveries",
			size(need), size(max(room, 0)), old, len(r.Relays())), hint)
	}
	return nil
}

// withOldRelays adds to the refusal of a restricted offer, if any, how many of its relays were left out for their age.
func withOldRelays(refusal error, o Offer, r *roster.Roster) error {
	if refusal == nil {
		return nil
	}
	allowed := r.Within(o.Holders)
	if old := len(allowed.Relays()) - len(allowed.Taking(o.Format).Relays()); old > 0 {
		return fmt.Errorf("%d of the %d allowed relays run a baton that is too old for new deliveries: %w", old, len(allowed.Relays()), refusal)
	}
	return refusal
}

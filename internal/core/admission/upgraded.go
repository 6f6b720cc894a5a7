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
	room := Measure(able, o.Copies, o.Geometry.LotBytes(0), g.life()).Limit - g.Stored() + g.OnOldRelays(r, o.Format)
	if need := Stored(o.Geometry, o.Copies); need > room {
		return fault.WithHint(fault.Later.Errorf("the network is full: the package needs %s and there is room for %s, since %d of the %d relays run a baton that is too old for new deliveries",
			size(need), size(max(room, 0)), old, len(r.Relays())), hint)
	}
	return nil
}

// OnOldRelays returns how much of [Gate.Stored] lies on the relays that don't know a format.
func (g *Gate) OnOldRelays(r *roster.Roster, format delivery.Format) (stored int64) {
	able, there := r.Taking(format), map[delivery.Format]float64{}
	if able == r {
		return 0
	}
	for _, e := range g.offers {
		if _, known := there[e.format]; !known {
			there[e.format] = min(1, float64(usable(able))/float64(max(1, usable(r.Taking(e.format)))))
		}
		stored += e.charge.stored - int64(there[e.format]*float64(e.charge.stored))
	}
	return stored
}

// RoomIn is [RoomOn] in a network whose new deliveries have a format. Relays that don't know it give no room beyond
// onOld, which is the bytes that they hold.
func RoomIn(format delivery.Format, r *roster.Roster, p Promise, onOld int64) Room {
	room, able := RoomOn(r, p), RoomOn(r.Taking(format), Promise{Bytes: p.Bytes - onOld})
	room.Missing, room.MissingWithoutLargest = max(room.Missing, able.Missing), max(room.MissingWithoutLargest, able.MissingWithoutLargest)
	return room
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

package admission

import (
	"maps"
	"slices"
	"strings"
	"time"

	"baton/internal/core/fault"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
)

// checkHolders returns what the relays that an offer allows can keep, or why that is too little for it alone.
func checkHolders(o Offer, r *roster.Roster, life time.Duration) (limit int64, err error) {
	allowed := r.Within(o.Holders)
	if have := len(allowed.Volunteers().Keys); have < o.Copies {
		regions := map[string]bool{}
		for _, relay := range r.Relays() {
			regions[relay.Region] = true
		}
		delete(regions, "")
		return 0, fault.WithHint(
			fault.ForLackOfRelays(fault.Later.Errorf("each of %d copies needs its own volunteer, and only %d volunteers can take one on %s", o.Copies, have, o.Holders)),
			"allow more, or ask for fewer --copies; the network's regions are "+strings.Join(slices.Sorted(maps.Keys(regions)), ", "))
	}
	limit = Measure(allowed, o.Copies, o.Geometry.LotBytes(0), life).Limit
	if need := Stored(o.Geometry, o.Copies); need > limit {
		if err := checkHours(o, allowed, life); err != nil {
			return 0, err
		}
		return 0, fault.WithHint(fault.Later.Errorf("%d copies of the package need %s, and the %s can keep %s", o.Copies, size(need), o.Holders, size(limit)),
			"allow more, or send less at a time")
	}
	return limit, nil
}

// CheckWorthWaiting returns why the relays that an offer allows could not keep it even when empty.
// It goes by what their volunteers gave, since a disk that is full of other files may yet have room,
// and a relay that hands its lots on may only be about to rest.
func CheckWorthWaiting(o Offer, r *roster.Roster, life time.Duration) error {
	given := slices.Clone(r.Relays())
	for i := range given {
		given[i].Capacity, given[i].Draining = given[i].Capacity+given[i].Withheld, false
	}
	_, err := checkHolders(o, roster.New(given), life)
	return err
}

// allowedLimit is like [checkHolders], for a restricted offer, and 0 for any other.
func (g *Gate) allowedLimit(o Offer, r *roster.Roster) (int64, error) {
	if o.Holders.IsZero() {
		return 0, nil
	}
	return checkHolders(o, r, g.life())
}

// checkRestricted reports whether the relays that w allows have room for it.
func (g *Gate) checkRestricted(w waiter, r *roster.Roster) error {
	if w.holders.IsZero() {
		return nil
	}
	if room := g.roomFor(w, r); w.stored > room {
		return fault.Later.Errorf("the %s are full: the package needs %s and there is room for %s", w.holders, size(w.stored), size(max(room, 0)))
	}
	return nil
}

// leastOverlap is how much of an offer must go to the relays of an earlier one to wait for it.
// Otherwise an offer to three volunteers could hold up a whole region.
const leastOverlap = 0.25

// checkHeldOn reports whether me leaves room for first on the relays that first allows.
// An offer that may use any relay waits for that only beyond half of the limit, or one user could close an empty network.
func (g *Gate) checkHeldOn(first, me waiter, r *roster.Roster, limit int64) error {
	if first.holders.IsZero() || me.holders.IsZero() && g.Stored()+me.stored <= limit/2 {
		return nil
	}
	if part := overlap(me.holders, first.holders, r); part >= leastOverlap && int64(part*float64(me.stored))+first.stored > g.roomFor(first, r) {
		return fault.Later.Errorf("the network is full: room on relays that the package would use is held for an earlier offer")
	}
	return nil
}

// roomFor returns what the admitted offers leave of the relays that w allows.
func (g *Gate) roomFor(w waiter, r *roster.Roster) int64 {
	room, overlaps := w.allowed, map[string]float64{}
	for _, e := range g.offers {
		key := e.holders.Key()
		if _, known := overlaps[key]; !known {
			overlaps[key] = overlap(e.holders, w.holders, r)
		}
		room -= int64(overlaps[key] * float64(e.charge.stored))
	}
	return room
}

// overlap returns the part of a delivery that lies on some relays, if it is spread evenly over its own.
func overlap(own, some roster.Filter, r *roster.Roster) float64 {
	theirs := r.Within(own)
	return float64(usable(theirs.Within(some))) / float64(max(1, usable(theirs)))
}

func usable(r *roster.Roster) (bytes int64) {
	relays := r.Relays()
	for i := range relays {
		bytes += placement.Usable(&relays[i])
	}
	return bytes
}

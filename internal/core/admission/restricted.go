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
			fault.Later.Errorf("each of %d copies needs its own volunteer, and only %d volunteers can take one on %s", o.Copies, have, o.Holders),
			"allow more, or ask for fewer --copies; the network's regions are "+strings.Join(slices.Sorted(maps.Keys(regions)), ", "))
	}
	limit = Measure(allowed, o.Copies, o.Geometry.LotBytes(0), life).Limit
	if need := Stored(o.Geometry, o.Copies); need > limit {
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

// checkRestricted reports whether the relays that o allows have room for it. Each other
// delivery takes of them what it would if it were spread evenly over its own relays.
func (g *Gate) checkRestricted(o Offer, r *roster.Roster) error {
	if o.Holders.IsZero() {
		return nil
	}
	room, err := checkHolders(o, r, g.life())
	if err != nil {
		return err
	}
	overlaps := map[string]float64{}
	for _, e := range g.offers {
		key := e.holders.Key()
		if _, known := overlaps[key]; !known {
			theirs := r.Within(e.holders)
			overlaps[key] = float64(usable(theirs.Within(o.Holders))) / float64(max(1, usable(theirs)))
		}
		room -= int64(overlaps[key] * float64(e.charge.stored))
	}
	if need := Stored(o.Geometry, o.Copies); need > room {
		return fault.Later.Errorf("the %s are full: the package needs %s and there is room for %s", o.Holders, size(need), size(max(room, 0)))
	}
	return nil
}

func usable(r *roster.Roster) (bytes int64) {
	relays := r.Relays()
	for i := range relays {
		bytes += placement.Usable(&relays[i])
	}
	return bytes
}

package placement

import (
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/core/roster"
)

// trimPercent is how full, in percent of its capacity, a relay gets before it wants to drop surplus copies.
const trimPercent = 85

// Excess returns the bytes that a relay would drop if they were surplus.
func Excess(capacity, used int64) int64 { return max(0, used-capacity/100*trimPercent) }

// SpaceIsWanted reports whether a region's relays should drop their [Excess] of surplus. They need not while
// most volunteers have space for new copies, there and in the whole network. What a relay frees is soon
// filled again, so trimming then would only move copies, and lose those that save the next repair.
func SpaceIsWanted(r *roster.Roster, region string) bool {
	return !roomy(r) || !roomy(r.Within(roster.Filter{Regions: []string{region}}))
}

// roomy reports whether most of r's volunteers have space for new copies. It is always false among few volunteers,
// where a lot may need any one of them.
func roomy(r *roster.Roster) bool {
	volunteers, withSpace := r.Volunteers().Relays, 0
	for _, relays := range volunteers {
		if slices.ContainsFunc(relays, func(r *roster.Relay) bool { return r.Free > r.Capacity/100*(100-trimPercent) }) {
			withSpace++
		}
	}
	return withSpace > max(few, len(volunteers)/2)
}

// A Witness is a relay that holds a lot.
type Witness struct {
	Relay  *roster.Relay
	Placed bool // the sender chose it for the lot
	// Sheds says that its relay has told keepers and other relays not to count on this copy. It then comes after every other.
	Sheds bool
	// StripeLots is how many lots of that stripe its volunteer has.
	StripeLots int
}

// A Rule returns those of others whose copies of lot let own's go, or nil.
type Rule func(lot int, own Witness, others []Witness) []Witness

// Before reports whether w's copy of lot is kept in preference to other's: placed copies first, and then by rank.
func (c *Counter) Before(lot int, w, other Witness) bool {
	if w.Placed != other.Placed {
		return w.Placed
	}
	order := c.ranking.order(lot)
	return order.score(w.Relay.RankWord()) > order.score(other.Relay.RankWord())
}

// Surplus returns k of others whose copies make own's surplus, or nil if there are not so many.
// They are of k other volunteers, count, are within their shares, and come [Counter.Before] own.
// That order is the same on every roster, so the first k are never
// surplus, even when all ask at once. One of them is reachable, and in each of own's hours one of them works.
// They are not all in one other region, unless own is shed: so the best copy outside any one region stays.
// Nothing of format 1 is surplus.
//
// That alone is no licence to delete. The relay has them prove the lot, withdraws its copy, and
// has them prove it again before it deletes, since a holder can lose its placement and so its place.
func (c *Counter) Surplus(lot int, own Witness, others []Witness) []Witness {
	return c.standIns(lot, c.Copies, own, c.ahead(lot, own, others))
}

// ahead returns those of others that come [Counter.Before] own.
func (c *Counter) ahead(lot int, own Witness, others []Witness) []Witness {
	return slices.DeleteFunc(slices.Clone(others), func(w Witness) bool { return !own.Sheds && !c.Before(lot, w, own) })
}

// standIns is [Counter.Surplus] with so many copies for k, in any order.
func (c *Counter) standIns(lot, copies int, own Witness, others []Witness) (enough []Witness) {
	if c.Unplaced || len(others) < copies {
		return nil
	}
	alone := ^own.Relay.Away // the hours in which only own works
	for _, reachable := range []bool{true, false} {
		for _, w := range others {
			if w.Relay.Reachable() != reachable || !w.Relay.Counts() || !c.Holders.Allows(w.Relay) ||
				w.StripeLots > c.Share || w.Relay.Volunteer == own.Relay.Volunteer && !own.Sheds ||
				slices.ContainsFunc(enough, func(e Witness) bool { return e.Relay.Volunteer == w.Relay.Volunteer }) ||
				!w.Placed && c.Stray(lot, w.Relay, delivery.LotSet{}) {
				continue
			}
			if len(enough) == copies-1 && (alone&w.Relay.Away != 0 || !own.Sheds && Spreads(own.Relay, append(relaysOf(enough), w.Relay))) {
				continue
			}
			if enough, alone = append(enough, w), alone&w.Relay.Away; len(enough) == copies {
				return enough
			}
		}
		if len(enough) == 0 {
			break
		}
	}
	return nil
}

func relaysOf(witnesses []Witness) (relays []*roster.Relay) {
	for _, w := range witnesses {
		relays = append(relays, w.Relay)
	}
	return relays
}

package placement

import (
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/core/roster"
)

// MakesWay returns two of others whose copies let own's make way for a lot that has one copy or none, or nil. They
// are chosen as by [Counter.Surplus], so two stay even when all ask at once. If the last of three holders must stay, as
// the only one outside a region, the second goes in its place. While the network has room for all that it has promised, no copy makes way.
//
// That alone is no licence to delete. The shortage must have lasted, and the needy lot be real. The relay withdraws
// its copy, reads the whole lot from both, and finds that the stripe [Counter.Outlasts] without that copy.
func (c *Counter) MakesWay(lot int, own Witness, others []Witness) []Witness {
	if !c.roster.ShortOfRoom() || c.Copies <= LeastCopies || own.Sheds {
		return nil
	}
	kept := c.ahead(lot, own, others)
	if len(kept) == 1 && len(others) == LeastCopies { // own is the second of three
		if last := others[1-slices.Index(others, kept[0])]; Spreads(last.Relay, []*roster.Relay{kept[0].Relay, own.Relay}) {
			kept = append(kept, last)
		}
	}
	return c.standIns(lot, LeastCopies, own, kept)
}

// Needs reports whether another lot's copy on relay may make way for lot, which only so many volunteers have proved.
func (c *Counter) Needs(lot, sources int, relay *roster.Relay) bool {
	return sources < min(c.Copies, LeastCopies) && relay.Counts() && c.Holders.Allows(relay) && !c.Stray(lot, relay, delivery.LotSet{})
}

// Outlasts reports whether a stripe can still be read after the loss of any k-1 volunteers. Only the copies that
// count are relied on.
//
// Two volunteers can pass any check of a lot by fetching it on demand, and tell each asker a different story. So a
// relay must gather the holdings from the holders themselves, after it has withdrawn its own copy. Then the last
// to withdraw sees what all others have withdrawn, and what the liars say does not matter.
func (c *Counter) Outlasts(stripe int, holdings []Holding) bool {
	g := c.Geometry
	l := losses{most: c.Copies - 1, parity: g.Parity, tries: mostLosses}
	for column := range g.Width() {
		var volunteers []uint64
		for i := range holdings {
			h, lot := &holdings[i], g.Lot(stripe, column)
			if h.Lots.Has(lot) && h.Relay.Counts() && c.Holders.Allows(&h.Relay) && !c.Stray(lot, &h.Relay, h.Placed) {
				volunteers = with(volunteers, h.Relay.RankWord())
			}
		}
		if len(volunteers) <= l.most {
			l.thin = append(l.thin, volunteers)
		}
	}
	return l.borne(nil, 0)
}

// mostLosses bounds the sets of volunteers that are tried. Three copies need fewer in a stripe of any width.
const mostLosses = 1 << 14

// losses is a search for few volunteers who alone hold more lots of a stripe than its parity.
type losses struct {
	thin                [][]uint64 // the volunteers of each lot that so few could take
	most, parity, tries int
}

// borne reports whether the stripe survives the loss of gone, also with the holders of any thin lots from next on.
// If the tries run out, it reports false.
func (l *losses) borne(gone []uint64, next int) bool {
	lost := 0
	for _, volunteers := range l.thin {
		if !slices.ContainsFunc(volunteers, func(v uint64) bool { return !slices.Contains(gone, v) }) {
			lost++
		}
	}
	if l.tries--; lost > l.parity || l.tries < 0 {
		return false
	}
	for ; next < len(l.thin) && len(gone) < l.most; next++ {
		if more := with(slices.Clone(gone), l.thin[next]...); len(more) > len(gone) && len(more) <= l.most && !l.borne(more, next+1) {
			return false
		}
	}
	return true
}

// with appends those of more that set lacks.
func with(set []uint64, more ...uint64) []uint64 {
	for _, v := range more {
		if !slices.Contains(set, v) {
			set = append(set, v)
		}
	}
	return set
}

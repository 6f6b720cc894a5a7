package placement

import (
	"slices"

	"baton/internal/core/geometry"
)

// A State is how a relay stands to one lot.
type State uint8

// The states.
const (
	Held    State = iota // signed for, by a relay that passes its probes and audits
	Filling              // on its way
	Leaving              // held by a relay that drains or is out of reach: a source, but no copy
	Away                 // held by a relay that has just gone, and may be rebooting
)

// A Copy is one relay's part in a lot.
type Copy struct {
	Volunteer string
	State     State
	Stray     bool // see [Counter.Stray]
}

// A Count is what one lot has. Each figure counts a volunteer once.
type Count struct {
	Copies   int // that count: no strays, and within their volunteers' shares
	Anywhere int // those, and the ones that don't count but mean to stay
	Sure     int // sources that are no strays
	Sources  int // to copy it from
}

// Endangered reports whether the lot lacks sure sources, and one more loss leaves none.
func (n Count) Endangered(copies int) bool { return n.Sure <= 1 && n.Sure < copies }

// Tally counts the copies of one or more whole stripes, by lot. upTo is [Held],
// or [Filling] for the count once all that is on its way has arrived.
func Tally(g geometry.Geometry, share int, lots [][]Copy, upTo State) []Count {
	counts, names, all := make([]Count, len(lots)), make([][]string, len(lots)), make([]string, 0, 4*len(lots))
	for lot, copies := range lots {
		start := len(all)
		for _, c := range copies {
			if c.State <= upTo && !c.Stray {
				all = append(all, c.Volunteer)
			}
		}
		names[lot] = all[start:]
		counts[lot] = Count{
			Anywhere: volunteers(copies, func(c Copy) bool { return c.State <= upTo }),
			Sure:     volunteers(copies, func(c Copy) bool { return !c.Stray && (c.State <= upTo || c.State == Leaving) }),
			Sources:  volunteers(copies, func(c Copy) bool { return c.State <= upTo || c.State == Leaving }),
		}
	}
	for lot, copies := range Credit(g, share, names) {
		counts[lot].Copies = copies
	}
	return counts
}

// volunteers returns how many have a copy that passes test.
func volunteers(copies []Copy, test func(Copy) bool) (n int) {
	for i, c := range copies {
		if test(c) && !slices.ContainsFunc(copies[:i], func(o Copy) bool { return o.Volunteer == c.Volunteer && test(o) }) {
			n++
		}
	}
	return n
}

// A Verdict is the state of a delivery's copies in a word.
type Verdict string

// The verdicts, from best to worst.
const (
	Safe       Verdict = "safe"       // every lot has its copies
	Short      Verdict = "short"      // some lot has fewer
	Endangered Verdict = "endangered" // some lot is down to one sure source, or must be rebuilt
	Lost       Verdict = "lost"       // it can't be read, unless holders return
)

// Health counts the lots that are in trouble.
type Health struct {
	Short      int // with too few copies
	Endangered int // of those; see [Count.Endangered]
	Lost       int // of those, with no source, in a stripe that has too few others to rebuild them
}

// Judge sums up the counts of one or more whole stripes.
func Judge(g geometry.Geometry, copies int, counts []Count) (h Health) {
	for stripe := range slices.Chunk(counts, g.Width()) {
		gone := 0
		for _, n := range stripe {
			if n.Copies < copies {
				h.Short++
			}
			if n.Endangered(copies) {
				h.Endangered++
			}
			if n.Sources == 0 {
				gone++
			}
		}
		if gone > g.Parity {
			h.Lost += gone
		}
	}
	return h
}

// Verdict returns that of the worst lot.
func (h Health) Verdict() Verdict {
	switch {
	case h.Lost > 0:
		return Lost
	case h.Endangered > 0:
		return Endangered
	case h.Short > 0:
		return Short
	default:
		return Safe
	}
}

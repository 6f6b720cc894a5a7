package placement

import (
	"math/bits"
	"slices"

	"baton/internal/core/geometry"
)

// A State is the state of one relay's copy of a lot.
type State uint8

// The states.
const (
	Held    State = iota // signed for, by a relay that passes its probes and audits
	Filling              // on its way
	Leaving              // held by a relay that drains or is out of reach: a source that does not count as a copy
	Away                 // held by a relay that has just gone, and may be rebooting
)

// A Copy is one relay's part in a lot.
type Copy struct {
	Volunteer    string
	State        State
	Stray        bool // see [Counter.Stray]
	OutboundOnly bool
	Confined     bool // it is in a region outside which the lot is to get a copy; only keepers ask for that
}

// A Count is what one lot has. Each figure counts a volunteer once.
type Count struct {
	Copies   int // the copies that count: not strays, and within their volunteers' shares
	Anywhere int // those copies, and copies that don't count but are not leaving
	Sure     int // sources that are not strays
	Sources  int // the volunteers to copy it from
	// Unreached says that some copies count, but that all copies which are not leaving are on outbound-only relays. A
	// reachable stray is enough to clear it, since a lot's window may have no open port.
	Unreached bool
	// Confined says that some copies count, but that all which are not leaving are [Copy.Confined].
	Confined bool
}

// Missing returns how many more copies the lot needs. One of them must be reachable.
func (n Count) Missing(copies int) int {
	if n.Unreached || n.Confined {
		return max(copies-n.Copies, 1)
	}
	return max(copies-n.Copies, 0)
}

// OnlyConfined reports whether the lot lacks nothing but a copy in another region.
func (n Count) OnlyConfined(copies int) bool { return n.Confined && !n.Unreached && n.Copies >= copies }

// Endangered reports whether the lot lacks sure sources, and one more loss leaves none.
func (n Count) Endangered(copies int) bool { return n.Sure <= 1 && n.Sure < copies }

// Tally counts the copies of one or more whole stripes, by lot. upTo is [Held],
// or [Filling] for the count once all that is on its way has arrived.
func Tally(g geometry.Geometry, share int, lots [][]Copy, upTo State) []Count {
	t := NewTallies(len(lots), upTo)
	for lot, copies := range lots {
		t.Set(lot, copies)
	}
	return t.Counts(g, share)
}

// Tallies is [Tally] for lots that change one at a time.
type Tallies struct {
	upTo    State
	counts  []Count    // as if no volunteer were over its share
	counted [][]string // by lot, the distinct volunteers of the copies that are not strays
	// loads counts the entries of counted by the hash of the volunteer, which gives an upper bound on each
	// volunteer's lots.
	loads [256]int32
	top   int32 // no load is higher
}

// NewTallies returns the tallies of so many lots, with no copies.
func NewTallies(lots int, upTo State) *Tallies {
	const usual = 3
	t, room := &Tallies{upTo: upTo, counts: make([]Count, lots), counted: make([][]string, lots)}, make([]string, lots*usual)
	for lot := range t.counted {
		t.counted[lot] = room[lot*usual:][:0:usual]
	}
	return t
}

// Volunteers returns, by lot, those whose copies are not strays. The lists hold until t is next set.
func (t *Tallies) Volunteers() [][]string { return slices.Clone(t.counted) }

// Set takes all the copies of one lot.
func (t *Tallies) Set(lot int, copies []Copy) {
	var n Count
	counted := make([]string, 0, 8)
	for i, c := range copies {
		adds := c.kinds(t.upTo)
		if c.State <= t.upTo && !c.Stray && !slices.Contains(counted, c.Volunteer) {
			counted = append(counted, c.Volunteer)
		}
		for j := 0; j < i && adds != 0; j++ {
			if copies[j].Volunteer == c.Volunteer {
				adds &^= copies[j].kinds(t.upTo)
			}
		}
		n.Anywhere, n.Sure, n.Sources = n.Anywhere+adds.count(anywhere), n.Sure+adds.count(sure), n.Sources+adds.count(source)
	}
	n.Copies = len(counted)
	n.Unreached = len(counted) > 0 && !slices.ContainsFunc(copies, func(c Copy) bool { return c.State <= t.upTo && !c.OutboundOnly })
	n.Confined = len(counted) > 0 && !slices.ContainsFunc(copies, func(c Copy) bool { return c.State <= t.upTo && !c.Confined })
	t.load(t.counted[lot], counted, -1)
	t.load(counted, t.counted[lot], 1)
	t.counts[lot], t.counted[lot] = n, append(t.counted[lot][:0], counted...)
}

// load changes the loads of the volunteers that are not among except.
func (t *Tallies) load(volunteers, except []string, by int32) {
	for _, volunteer := range volunteers {
		if !slices.Contains(except, volunteer) {
			load := &t.loads[uint8(nameKey(volunteer))]
			*load += by
			t.top = max(t.top, *load)
		}
	}
}

// Counts returns the count of each lot. The counts are valid until the next [Tallies.Set].
func (t *Tallies) Counts(g geometry.Geometry, share int) []Count {
	if int(t.top) > share {
		t.top = slices.Max(t.loads[:])
	}
	if int(t.top) <= share {
		return t.counts
	}
	counts := slices.Clone(t.counts)
	for lot, copies := range Credit(g, share, t.counted) {
		counts[lot].Copies = copies
	}
	return counts
}

// kinds is a set of the figures of a [Count].
type kinds uint8

const (
	anywhere kinds = 1 << iota
	sure
	source
)

func (k kinds) count(kind kinds) int { return bits.OnesCount8(uint8(k & kind)) }

// kinds returns the figures that c is part of.
func (c Copy) kinds(upTo State) (k kinds) {
	if c.State <= upTo {
		k = anywhere
	} else if c.State != Leaving {
		return 0
	}
	if !c.Stray {
		k |= sure
	}
	return k | source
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
	Short      int // see [Count.Missing]
	Endangered int // of those; see [Count.Endangered]
	Lost       int // of those, with no source, in a stripe that has too few others to rebuild them
}

// Judge sums up the counts of one or more whole stripes.
func Judge(g geometry.Geometry, copies int, counts []Count) (h Health) {
	for stripe := range slices.Chunk(counts, g.Width()) {
		gone := 0
		for _, n := range stripe {
			if n.Missing(copies) > 0 {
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

// Verdict returns the verdict on the worst lot.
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

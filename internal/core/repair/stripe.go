// Package repair decides which lots of a delivery need another copy, who orders it and when. It does no I/O and
// reads no clock.
//
// The rules are functions of one stripe: [Assess], [Turn] and the methods of [Policy]. A [Duty] applies them to
// what one keeper learns of one delivery. A keeper's fellows are the delivery's other keepers, and a stray is a
// copy that does not count: see [placement.Counter.Stray].
//
// A relay's claim may start a repair. It may also delay a repair, but only by one fixed period, which no later
// claim renews.
package repair

import (
	"cmp"
	"encoding/binary"
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/core/geometry"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
)

// A Gap is a lot for which copies are to be ordered.
type Gap struct {
	Lot        int
	Missing    int             // copies to order, beyond those on their way
	Homeless   int             // how many of those are worth making even as strays
	Sources    int             // volunteers to copy it from; with none it is rebuilt from its stripe
	Sure       int             // the sources that are not strays
	Endangered bool            // see [placement.Count.Endangered]; or it is Deserted
	Deserted   bool            // all its holders are leaving, so it has no copy that stays
	Leaving    bool            // a draining holder explains it
	Expected   placement.Count // once the copies that are on their way have arrived
	Confined   bool            // see [placement.Count.OnlyConfined]
	Exposed    bool            // it gets a third copy although room is short; see [placement.Exposed]
	MayWait    bool            // it may wait out the grace for a holder that is away
}

// isRoutine reports whether the gap needs a copy rather than a rebuild, and its lot is short but not endangered.
func (g *Gap) isRoutine() bool { return !g.Endangered && g.Sources > 0 && !g.Confined }

// An Assessment is the health of one stripe.
type Assessment struct {
	placement.Health
	Counts []placement.Count // by column
	Gaps   []Gap             // those with the fewest sure sources first
	Gone   int               // lots with no sure source
}

// Danger orders stripes: the endangered lots of the stripe with the highest value are repaired first.
func (a Assessment) Danger() int { return a.Gone*(geometry.MaxWidth+1) + a.Endangered }

// A View is the copies of each lot of one stripe.
type View struct {
	held, expected *placement.Tallies
	states         []states
	gaps           []Gap // a buffer that each assessment reuses
}

// states says in which states a lot has a copy.
type states [placement.Away + 1]bool

// NewView returns the view of a stripe with no copies.
func NewView(g geometry.Geometry) *View {
	return &View{placement.NewTallies(g.Width(), placement.Held), placement.NewTallies(g.Width(), placement.Filling), make([]states, g.Width()), nil}
}

// Set takes all the copies of one lot.
func (v *View) Set(column int, copies []placement.Copy) {
	v.held.Set(column, copies)
	v.expected.Set(column, copies)
	v.states[column] = states{}
	for _, c := range copies {
		v.states[column][c.State] = true
	}
}

// Assess judges a stripe. share is the roster's [placement.Share]. A lot that has
// a source is copied even if too few are left to rebuild the others, since their
// holders may return. The result holds until v is next set or assessed.
func Assess(g geometry.Geometry, copies, share, stripe int, v *View) (a Assessment) {
	a.Counts = v.held.Counts(g, share)
	if a.Health = placement.Judge(g, copies, a.Counts); a.Short == 0 {
		return a
	}
	expected := a.Counts
	a.Gaps = v.gaps[:0]
	if slices.ContainsFunc(v.states, func(has states) bool { return has[placement.Filling] }) {
		expected = v.expected.Counts(g, share)
	}
	for column, held := range a.Counts {
		if held.Missing(copies) == 0 {
			continue
		}
		// A deserted lot gets one copy first. More would take the time that the other deserted lots need.
		want, deserted := copies, held.Sources > 0 && held.Anywhere == 0
		if deserted {
			want = 1
		}
		if held.Sure == 0 { // one relay rebuilds the lot or copies a stray, and the others copy from that relay
			a.Gone, want = a.Gone+1, 1
		}
		gap := Gap{
			Lot: g.Lot(stripe, column), Missing: expected[column].Missing(want), Sources: held.Sources, Sure: held.Sure,
			Endangered: held.Endangered(copies) || deserted, Deserted: deserted, Leaving: v.states[column][placement.Leaving],
			Confined: held.OnlyConfined(copies), Expected: expected[column],
		}
		if held.Sources > 0 {
			want = copies
		}
		gap.Homeless = min(gap.Missing, want-expected[column].Anywhere)
		if expected[column].Unreached {
			gap.Homeless = max(gap.Homeless, 1)
		}
		// A drain needs all its lots whole at once. If they waited, under steady churn some always would be waiting.
		gap.MayWait = !gap.Endangered && !gap.Leaving && (held.Copies == copies-1 || gap.Confined) && v.states[column][placement.Away]
		if gap.Missing > 0 && (held.Sources > 0 || a.Lost == 0) {
			a.Gaps = append(a.Gaps, gap)
		}
	}
	slices.SortStableFunc(a.Gaps, func(x, y Gap) int { return cmp.Compare(x.Sure, y.Sure) })
	v.gaps = a.Gaps
	return a
}

// Turn returns how many of a delivery's keepers come before self for a lot.
// Each lot has its own order, and a keeper that comes or goes leaves the order
// of the others as it was.
func Turn(id delivery.ID, lot int, keepers []roster.Relay, self *roster.Relay) (ahead int) {
	binary.BigEndian.PutUint64(id[:], binary.BigEndian.Uint64(id[16:])+uint64(lot+1)*0x9e3779b97f4a7c15)
	own := self.KeeperRank(id)
	for i := range keepers {
		if keepers[i].KeeperRank(id) > own {
			ahead++
		}
	}
	return ahead
}

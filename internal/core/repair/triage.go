package repair

import (
	"cmp"
	"math"
	"slices"
	"time"

	"baton/internal/core/geometry"
)

// copyFirst puts rebuilds off while more lots than the stripe has parity need a
// copy, except for those that keep half of the parity in hand. One rebuild moves
// as much as all those copies. After a wide outage, rebuilding every lot whose
// holders are away would leave no link for lots that are down to their last holder.
func (a *Assessment) copyFirst(g geometry.Geometry, copies int) {
	if a.Gone == 0 {
		return
	}
	thin, pressing := 0, a.Gone-g.Parity/2
	var later []int
	for column, n := range a.Counts {
		switch {
		case n.Sources == 0 && pressing > 0:
			pressing--
		case n.Sources == 0:
			later = append(later, column)
		case n.Sources < copies:
			thin++
		}
	}
	if thin > g.Parity {
		a.Gaps = slices.DeleteFunc(a.Gaps, func(gap Gap) bool { return slices.Contains(later, g.Column(gap.Lot)) })
	}
}

// rationUrgency leaves it to a lot's second copy, and to the rebuilds of a stripe with
// less than a third of its parity in hand. The rest is ordered as routine, so that on
// full links it does not delay other deliveries' last copies.
func (a *Assessment) rationUrgency(g geometry.Geometry, copies int) {
	for i := range a.Gaps {
		switch gap := &a.Gaps[i]; {
		case gap.Sources == 0:
			gap.Endangered = a.Gone > g.Parity-g.Parity/3
		case !gap.Endangered || gap.Sure == 0:
		case gap.Missing < copies-1: // the second is on its way
			gap.Endangered = false
		default:
			gap.Missing, gap.Homeless = 1, min(gap.Homeless, 1)
		}
	}
}

// A dueGap is a gap whose turns have begun.
type dueGap struct {
	Gap
	stripe   *stripe
	shortage *shortage
	urgency  urgency
	need     [3]int // the higher, the sooner
}

// byNeed returns the gaps for which there is room: those outside a wave first, and of each kind
// the endangered first. Among equals the newest comes first. That costs nothing, since a holder is as
// likely to leave in any hour, and the oldest may be a wave's that the keeper did not see.
func (d *Duty) byNeed(room room, now time.Time) (gaps []dueGap) {
	for _, s := range d.troubled {
		for _, gap := range s.Gaps {
			l := s.columns[d.cfg.Geometry.Column(gap.Lot)].short
			if due := (dueGap{Gap: gap, stripe: s, shortage: l, urgency: d.urgency(l, gap)}); room.takes(due.urgency) && !now.Before(l.turns.from) {
				due.need = s.need(gap, d.cfg.Geometry)
				gaps = append(gaps, due)
			}
		}
	}
	slices.SortFunc(gaps, func(a, b dueGap) int {
		if order := cmp.Or(int(b.urgency-a.urgency), slices.Compare(b.need[:], a.need[:])); order != 0 {
			return order
		}
		return cmp.Or(b.shortage.cohort.began.Compare(a.shortage.cohort.began), a.Lot-b.Lot)
	})
	return gaps
}

func (a *Assessment) need(gap Gap, g geometry.Geometry) [3]int {
	switch {
	case gap.Endangered:
		return [3]int{2, a.Danger(), -gap.Sure}
	case a.Gone > g.Parity/2:
		return [3]int{1, a.Gone, -gap.Sure}
	case gap.Sources == 0:
		return [3]int{0, 0, -math.MaxInt}
	default:
		return [3]int{0, 0, -gap.Sources}
	}
}

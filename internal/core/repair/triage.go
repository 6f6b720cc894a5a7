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
	need     [3]int // the higher, the sooner
}

// byNeed returns the endangered gaps, and with routine the others after them. Among
// equals the newest comes first. That costs nothing, since a holder is as likely to leave
// in any hour. And after a wide outage, the newest lack the holders that won't return.
func (d *Duty) byNeed(routine bool, now time.Time) (gaps []dueGap) {
	for _, s := range d.troubled {
		for _, gap := range s.Gaps {
			if l := s.columns[d.cfg.Geometry.Column(gap.Lot)].short; (routine || gap.Endangered) && !now.Before(l.turns.from) {
				gaps = append(gaps, dueGap{gap, s, l, s.need(gap, d.cfg.Geometry)})
			}
		}
	}
	slices.SortFunc(gaps, func(a, b dueGap) int {
		if order := slices.Compare(b.need[:], a.need[:]); order != 0 {
			return order
		}
		return cmp.Or(b.shortage.fellAt.Compare(a.shortage.fellAt), a.Lot-b.Lot)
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

package repair

import (
	"time"

	"baton/internal/core/delivery"
)

// A keeper that has just started can't tell a lot that lacks copies from one whose holders have yet to call, so it orders
// nothing until they all have had time. That doubt does not hold for a lot that it knew to be endangered before.

// Endangered returns the lots that are down to one source.
func (d *Duty) Endangered(now time.Time) delivery.LotSet {
	d.reassess(now)
	var lots []int
	for _, s := range d.troubled {
		for _, l := range s.short {
			if n := s.Counts[d.cfg.Geometry.Column(l.lot)]; !s.young && n.Sources > 0 && n.Endangered(d.cfg.Copies) {
				lots = append(lots, l.lot)
			}
		}
	}
	return delivery.Lots(lots...)
}

// Recall takes the lots that were [Duty.Endangered] before the keeper's start. Until the duty is [Duty.Ready], only
// those of them that still are come due.
func (d *Duty) Recall(lots delivery.LotSet) { d.recalled = lots }

// Recalls reports whether the duty has such lots, and is not ready yet.
func (d *Duty) Recalls() bool { return !d.filled && d.recalled.Len() > 0 }

// isKnown reports whether the keeper knows enough of a gap to order it filled.
func (d *Duty) isKnown(gap *Gap) bool {
	return !d.Recalls() || d.recalled.Has(gap.Lot) && gap.Endangered && gap.Sources > 0
}

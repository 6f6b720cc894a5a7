package repair

import (
	"time"

	"baton/internal/core/custody"
	"baton/internal/core/placement"
)

// Summary counts the delivery's copies as a census would. It returns nil if the keeper's counts can't stand for a
// census: it is no keeper any more, its roster is stale, or all copies hang on one open port.
func (d *Duty) Summary(now time.Time) *custody.Summary {
	if d.reassess(now); !d.Keeping() || !d.fresh || placement.LonePort(d.roster, nil) {
		return nil
	}
	sum := custody.Summary{Fewest: d.cfg.Copies}
	for _, s := range d.stripes {
		if s == nil {
			return nil
		}
		sum.Health.Endangered, sum.Health.Lost = sum.Health.Endangered+s.Endangered, sum.Health.Lost+s.Lost
		for _, n := range s.Counts {
			if n.Missing(d.cfg.Copies) > 0 && !n.OnlyConfined(d.cfg.Copies) {
				sum.Health.Short++
			}
			sum.Fewest = min(sum.Fewest, n.Copies)
		}
	}
	for _, c := range d.contacts {
		if c.lots.Len() > 0 && !c.isDown() && !c.distrusted() {
			sum.Holders++
		}
	}
	return &sum
}

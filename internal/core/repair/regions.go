package repair

import (
	"baton/internal/core/placement"
)

// noteRegions marks the copies of a lot that is to get one more, since all that it has are in one region. That
// happens when its other holders leave while it has a surplus, or when no relay elsewhere took its last order.
// What the sender placed is left as it is. So is a lot with a reported holder, which has had its one more copy.
func (d *Duty) noteRegions(col *column, lot int) (changed bool) {
	home, held, repaired := "", 0, false
	for i := range col.parts {
		p := &col.parts[i]
		if p.contact.reported {
			held = 0
			break
		}
		if !p.counts || p.copy.State != placement.Held {
			continue
		}
		if held > 0 && p.contact.relay.Region != home {
			held = 0
			break
		}
		home, held, repaired = p.contact.relay.Region, held+1, repaired || !p.contact.placed.Has(lot)
	}
	confined := d.cfg.Copies > 1 && held >= d.cfg.Copies && repaired && !d.cfg.Unplaced && d.counter.CanLeave(lot, home)
	for i := range col.parts {
		p := &col.parts[i]
		now := confined && p.contact.relay.Region == home
		p.copy.Confined, changed = now, changed || now != p.copy.Confined
	}
	return changed
}

package repair

import (
	"maps"
	"slices"
	"time"

	"baton/internal/core/placement"
)

// noteRegions marks the copies of a lot that is to get one more, since all that it has are in one region. That
// happens when its other holders leave while it has a surplus, or when no relay elsewhere took it from the sender or a
// keeper. A lot with a reported holder is left as it is, since it has had its one more copy.
func (d *Duty) noteRegions(col *column, lot int) (changed bool) {
	home, held := "", 0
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
		home, held = p.contact.relay.Region, held+1
	}
	inOne := d.cfg.Copies > 1 && held >= d.cfg.Copies && !d.cfg.Unplaced
	confined := inOne && d.counter.CanLeave(lot, home)
	if col.cornered = inOne && !confined; col.cornered {
		d.cornered[home] = true
	}
	for i := range col.parts {
		p := &col.parts[i]
		now := confined && p.contact.relay.Region == home
		p.copy.Confined, changed = now, changed || now != p.copy.Confined
	}
	return changed
}

// reviewCornered looks again at the lots that could not leave their region, since relays elsewhere may have joined or
// made room. It does so once in a [Policy.Audit].
func (d *Duty) reviewCornered(now time.Time) {
	if now.Before(d.corneredAt) {
		return
	}
	d.corneredAt = now.Add(d.cfg.Policy.Audit)
	if !slices.ContainsFunc(slices.Collect(maps.Keys(d.cornered)), d.counter.MayLeave) {
		return
	}
	clear(d.cornered)
	for _, s := range d.stripes {
		for i := 0; s != nil && i < len(s.columns); i++ {
			if s.columns[i].cornered {
				d.touchLot(d.cfg.Geometry.Lot(s.index, i), nil)
			}
		}
	}
}

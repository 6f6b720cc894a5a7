package repair

import (
	"slices"
	"time"

	"baton/internal/core/placement"
)

// A column is the keeper's view of one lot. It is worked out again only after
// news of that lot, or while the lot is short.
type column struct {
	contacts []*contact       // those with a part in it, and some that had one
	copies   []placement.Copy // that it has, counts on, or has just lost
	holders  []*contact       // of those
	stale    bool
	short    *shortage // nil while it has its copies
}

// join notes that c has a part in lot.
func (d *Duty) join(c *contact, lot int) {
	g := d.cfg.Geometry
	index := g.Stripe(lot)
	if d.stripes[index] == nil {
		d.stripes[index] = &stripe{index: index, columns: make([]column, g.Width()), view: NewView(g)}
	}
	if col := &d.stripes[index].columns[g.Column(lot)]; !slices.Contains(col.contacts, c) {
		col.contacts = append(col.contacts, c)
	}
	d.touchLot(lot)
}

// touchLot notes that a copy of lot may have changed.
func (d *Duty) touchLot(lot int) {
	if s := d.stripes[d.cfg.Geometry.Stripe(lot)]; s != nil {
		s.columns[d.cfg.Geometry.Column(lot)].stale = true
		d.touch(s)
	}
}

// touch has s judged again.
func (d *Duty) touch(s *stripe) {
	if s != nil && !s.dirty {
		s.dirty, d.dirty = true, append(d.dirty, s)
	}
}

// review brings the view of s up to date.
func (d *Duty) review(s *stripe, now time.Time) {
	first := d.cfg.Geometry.Lot(s.index, 0)
	var before [8]placement.Copy
	for i := range s.columns {
		if col := &s.columns[i]; col.stale || col.short != nil {
			was, stale := append(before[:0], col.copies...), col.stale
			if d.refresh(col, first+i, now); !stale && slices.Equal(was, col.copies) {
				continue
			}
			s.view.Set(i, col.copies)
			s.holders.Clear(i)
			for at, c := range col.copies {
				if c.State <= placement.Filling {
					s.holders.Add(i, col.holders[at].holder)
				}
			}
		}
	}
}

func (d *Duty) refresh(col *column, lot int, now time.Time) {
	col.stale, col.copies, col.holders = false, col.copies[:0], col.holders[:0]
	col.contacts = slices.DeleteFunc(col.contacts, func(c *contact) bool {
		holds := c.lots.Has(lot)
		if !holds && !c.filling.Has(lot) {
			return true
		}
		state, counts := d.stateOf(c, now)
		if !holds || c.dropped.Has(lot) { // it is only promised
			state, counts = placement.Filling, counts && state == placement.Held && col.short.believes(c, now)
		}
		if !counts {
			return false
		}
		if stray := c.forfeited.Has(lot) || d.counter.Stray(lot, &c.relay, c.placed); !stray || state != placement.Away {
			col.copies = append(col.copies, placement.Copy{Volunteer: c.relay.Volunteer, State: state, Stray: stray, OutboundOnly: c.relay.OutboundOnly()})
			col.holders = append(col.holders, c)
		}
		return false
	})
}

// stateOf returns how c stands to the lots that it has signed for, or false if
// they are nothing to the keeper.
func (d *Duty) stateOf(c *contact, now time.Time) (placement.State, bool) {
	switch {
	case c.distrusted():
		return 0, false
	case c.isAway():
		return placement.Away, !c.draining && now.Sub(c.downAt) < d.cfg.Policy.Grace
	case c.draining:
		return placement.Leaving, true
	default:
		return placement.Held, true
	}
}

package repair

import (
	"maps"
	"slices"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
)

// A relay can pass every audit and refuse downloads, which only a recipient sees. But a recipient's word is a
// claim too. So it is taken once for each holder, for one fixed period, and for one holder of a lot at a time:
// whatever recipients say, no lot gets more than one copy beyond those that its sender asked for.

// Refused takes a recipient's word that a holder refuses downloads, and reports whether that is news. For
// Policy.Distrust the holder's lots are then sources and no copies, so each is ordered once more.
func (d *Duty) Refused(id identity.ID, now time.Time) bool {
	c := d.contacts[id]
	if c == nil || c.lots.Len() == 0 || !c.refusalEnds.IsZero() {
		return false
	}
	c.refusing, c.refusalEnds = c.lots, now.Add(d.cfg.Policy.Distrust)
	for _, other := range d.contacts {
		if other != c {
			c.refusing = c.refusing.Without(other.refusing)
		}
	}
	d.touchAll(c)
	return true
}

// endRefusal has a holder count again once its period is over.
func (d *Duty) endRefusal(c *contact, now time.Time) {
	if c.refusing.Len() > 0 && now.After(c.refusalEnds) {
		c.refusing = delivery.LotSet{}
		d.touchAll(c)
	}
}

// Refusers returns the holders that count for less just now, on a recipient's word.
func (d *Duty) Refusers() (ids []identity.ID) {
	for c := range maps.Values(d.contacts) {
		if c.refusing.Len() > 0 {
			ids = append(ids, c.relay.ID)
		}
	}
	slices.SortFunc(ids, identity.Compare)
	return ids
}

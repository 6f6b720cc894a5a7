package repair

import (
	"maps"
	"slices"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
)

// A relay can pass every audit and still refuse downloads, which only a recipient sees. But a recipient may lie too.
// So its report is accepted once for each holder, for one fixed period, and for one holder of a lot at a time.
// Whatever recipients say, no lot gets more than one copy beyond those that its sender asked for.

// Refused takes a recipient's report that a holder refuses downloads, and returns whether the report is new. For
// Policy.Distrust the holder then counts as a source of its lots but not as a copy, so one more copy of each is
// ordered. A holder that is down for the keeper too is repaired anyway, and a report would only outlast its return.
func (d *Duty) Refused(id identity.ID, now time.Time) bool {
	c := d.contacts[id]
	if c == nil || c.lots.Len() == 0 || c.isDown() || !c.listed || !c.refusalEnds.IsZero() {
		return false
	}
	c.reported, c.refusing, c.refusalEnds = true, c.lots, now.Add(d.cfg.Policy.Distrust)
	for _, other := range d.contacts {
		if other != c {
			c.refusing = c.refusing.Without(other.refusing)
		}
	}
	d.touchAll(c)
	d.watch(c, now)
	return true
}

// endRefusal lets a reported holder's copies count again once its period is over.
func (d *Duty) endRefusal(c *contact, now time.Time) {
	if c.reported && now.After(c.refusalEnds) {
		c.reported, c.refusing = false, delivery.LotSet{}
		d.touchAll(c)
	}
}

// Refusers returns the holders whose reports are in force, even if other holders' reports cover all their lots. So
// keepers that have heard the same reports in different orders give the same answer.
func (d *Duty) Refusers() (ids []identity.ID) {
	for c := range maps.Values(d.contacts) {
		if c.reported {
			ids = append(ids, c.relay.ID)
		}
	}
	slices.SortFunc(ids, identity.Compare)
	return ids
}

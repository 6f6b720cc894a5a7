package repair

import (
	"time"

	"baton/internal/core/roster"
)

// stands reports whether the keeper's record of c counts under the boot that the roster lists.
func (c *contact) stands() bool {
	return c.boot != (roster.Boot{}) && c.relay.Boot.Upholds(c.boot, c.seq)
}

// revive handles a relay that the roster lists again after a restart, and reports whether its copies count again
// with no probe. That is so only once between two answers, or restarts could put off repair for ever.
func (d *Duty) revive(c *contact, now time.Time) bool {
	if !c.isDown() || c.revived || c.place < 0 || !c.stands() || !c.relay.Counts() {
		return false
	}
	before := c.contactStatus()
	c.revived, c.strikes, c.downAt, c.secondedAt = true, 0, time.Time{}, time.Time{}
	d.settle(c, before, now)
	return true
}

// moved handles a listed relay that has a new boot or a new address. Neither is a reason to probe a relay that was
// well: all keepers of all its deliveries would do so at once, when it has most to do.
func (d *Duty) moved(c *contact, now time.Time) {
	if c.strikes > 0 {
		d.hurry(c)
	} else if c.boot != (roster.Boot{}) {
		d.await(c, now)
	}
}

// await gives a relay whose record does not stand the time to announce a new one, since one call of its own covers
// many deliveries. It is probed only if it does not.
func (d *Duty) await(c *contact, now time.Time) {
	if c.stands() || !c.routineAt.IsZero() {
		return
	}
	d.timeFirstProbe(c)
	if at := now.Add(d.cfg.Policy.Probe/2 + d.within(d.cfg.Policy.Probe)); c.place < 0 {
		c.urgent = true
	} else if at.Before(c.probeAt) {
		c.routineAt = c.probeAt
		d.schedule(c, at)
	}
}

// arrived calls off the probe of an awaited relay, once its record stands.
func (d *Duty) arrived(c *contact) {
	if at := c.routineAt; !at.IsZero() && c.stands() {
		c.routineAt = time.Time{}
		d.schedule(c, at)
	}
}

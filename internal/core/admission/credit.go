package admission

import "time"

// A debt is forgotten once it has not grown for this many leases.
const leasesToForget = 30

// A credit lets an invite reserve room that it has not filled, for one lease in total. It belongs to the invite,
// so replacing an offer with a new one renews nothing. Only a handoff renews it.
type credit struct {
	held  int64     // the bytes that the invite wants held
	debt  float64   // bytes times leases, held so far and not paid for
	since time.Time // up to when debt is reckoned
	grew  time.Time
}

// hold updates the debt up to now, and then reserves the given bytes.
func (c *credit) hold(bytes int64, now time.Time, lease time.Duration) {
	if c.good() && c.held > 0 {
		c.debt = min(float64(c.held), c.debt+float64(c.held)*now.Sub(c.since).Seconds()/lease.Seconds())
		c.grew = now
	} else if now.Sub(c.grew) > leasesToForget*lease {
		c.debt = 0
	}
	c.held, c.since = bytes, now
}

// rest ends a hold that lasts only while it is repeated within [QueueTimeout].
func (c *credit) rest(now time.Time, lease time.Duration) {
	if end := c.since.Add(QueueTimeout); end.Before(now) {
		c.hold(0, end, lease)
	}
	c.hold(0, now, lease)
}

// covers reports whether the invite may have so many bytes held.
func (c *credit) covers(bytes int64) bool { return c.debt < float64(bytes) }

func (c *credit) good() bool { return c.covers(c.held) }

func (c *credit) pay(handedOff int64) { c.debt = max(0, c.debt-float64(handedOff)) }

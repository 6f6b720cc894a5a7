package checker

import (
	"slices"
	"time"

	"baton/internal/lab/rig/history"
)

// checkRestriction wants no file of a restricted delivery on another relay, until a widen lets that in.
func (c *checker) checkRestriction(d *delivery) {
	if len(d.Allowed) == 0 {
		return
	}
	if !d.handedOff().Equal(never) {
		c.Counts[Restricted]++
	}
	for _, e := range c.events {
		if e.Seen == nil || e.Seen.Delivery != d.id {
			continue
		}
		if c.Counts["holders of restricted deliveries"]++; !d.allows(e.Seen.Node, e.End) {
			c.broke(Strayed, "at %s %s had a lot of %.12s, which only %v may hold", clock(e.Start), e.Seen.Node, d.id, d.Allowed)
		}
	}
}

func (d *delivery) allows(relay string, at time.Time) bool {
	return slices.Contains(d.Allowed, relay) || slices.ContainsFunc(d.runs(history.Widen, ""), func(widen command) bool {
		return widen.start.Before(at) && slices.Contains(widen.Allows, relay)
	})
}

package checker

import "slices"

// checkRestriction wants no file of a restricted delivery on another relay, ever.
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
		if c.Counts["holders of restricted deliveries"]++; !slices.Contains(d.Allowed, e.Seen.Node) {
			c.broke(Strayed, "at %s %s had a lot of %.12s, which only %v may hold", clock(e.Start), e.Seen.Node, d.id, d.Allowed)
		}
	}
}

package checker

import (
	"slices"

	"baton/internal/lab/rig/history"
)

// sees reports whether r is meant to show who. Only the sender sees all recipients.
func (d *delivery) sees(r read, who string) bool { return r.User == d.From || r.User == who }

// checkSlices wants a recipient to see itself alone, and to be told "delivered" only
// once all others may have signed or been revoked.
func (c *checker) checkSlices(d *delivery) {
	for _, r := range d.reads {
		if r.User == d.From {
			continue
		}
		c.Counts["slices read"]++
		if slices.ContainsFunc(r.Recipients, func(line history.Recipient) bool { return !d.sees(r, line.ID) }) {
			c.broke(Privacy, "%s shows another recipient: %+v", r.command, r.Recipients)
		}
		for _, who := range d.promised() {
			named := slices.Contains(d.To, who) || succeeded(d.runs(history.Add, who)).Before(r.start)
			if r.State == "delivered" && named && d.done(who).After(r.end) && !d.sees(r, who) {
				c.broke(Record, "%s shows it delivered, and %.10s has yet to sign", r.command, who)
			}
		}
	}
}

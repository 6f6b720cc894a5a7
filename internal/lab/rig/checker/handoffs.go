package checker

import (
	"fmt"
	"time"

	"baton/internal/lab/rig/history"
)

// receiptsAge is how long before a send's end its holders may last have answered: ten seconds, and as many for it to exit.
const receiptsAge = 20 * time.Second

// checkHandoffs is promise 1 at every send that exits with 0, be it the first, a resumed one or a repeat.
func (c *checker) checkHandoffs(d *delivery) {
	if !c.canCount(d) {
		return
	}
	for _, send := range d.sends {
		if send.Code != 0 || len(send.Results) == 0 {
			continue
		}
		sent, repeated := send.Results[0], d.handedOff().Before(send.start)
		if sent.Delivery != d.id {
			if why := c.slanders(d, send, "lost"); why != "" && d.awaited(send.end) {
				c.broke(Repeat, "%s made %.12s beside %.12s, though %s", send, sent.Delivery, d.id, why)
			}
			continue
		}
		if repeated {
			c.Counts["sends repeated after their handoff"]++
		}
		if why := c.overstates(d, send); why != "" {
			c.broke(Handoff, "%s says of %.12s %s", send, d.id, why)
		}
	}
}

// checkRegrants wants no repeat of d's send to make another delivery once one of its recipients is revoked.
func (c *checker) checkRegrants(d *delivery) {
	for _, send := range d.sends {
		if send.Code != 0 || len(send.Results) == 0 || send.Results[0].Delivery == d.id || !d.handedOff().Before(send.start) {
			continue
		}
		for _, who := range d.To {
			if succeeded(d.runs(history.Revoke, who)).Before(send.start) && !began(d.runs(history.Add, who)).Before(send.end) {
				c.broke(Repeat, "%s made %.12s for %s, who is revoked from %.12s", send, send.Results[0].Delivery, who, d.id)
			}
		}
	}
}

// awaited reports whether one of d's first recipients can't have signed by then.
func (d *delivery) awaited(at time.Time) bool {
	for _, who := range d.To {
		if !d.done(who).Before(at) {
			return true
		}
	}
	return false
}

// done returns the first moment at which who may have signed, or been revoked.
func (d *delivery) done(who string) time.Time {
	return earlier(began(d.finishing(who)), began(d.runs(history.Revoke, who)))
}

func (c *checker) overstates(d *delivery, send command) string {
	sent := send.Results[0]
	if sent.Delivered {
		if d.awaited(send.end) {
			return "that it is delivered, and a recipient has yet to sign"
		}
		return ""
	}
	c.Counts["handoffs held against the disks"]++
	safe := sent.Safe == nil || *sent.Safe
	switch most := c.mostHolders(d, span{later(send.start, send.end.Add(-receiptsAge)), send.end}).fewest(); {
	case safe && most < d.Copies:
		return fmt.Sprintf("that it is safe to go offline, and a lot had %d copies at most", most)
	case most < sent.Copies:
		return fmt.Sprintf("that it has %d copies, and a lot had %d at most", sent.Copies, most)
	case !safe:
		return fmt.Sprintf("that it has %d copies, and did not make more", sent.Copies)
	}
	return ""
}

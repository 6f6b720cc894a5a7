package world

import (
	"math"
	"time"
)

// cubic is CUBIC with HyStart, after RFC 9438.
type cubic struct {
	threshold float64 // where slow start ends
	peak      float64 // the window at the last loss
	reno      float64 // the window that Reno would have
	since     time.Duration
	toPeak    float64 // seconds from since
	least     time.Duration
}

const (
	cubicKeeps = 0.7
	cubicScale = 0.4
)

func (*cubic) pace() float64 { return 0 }

func (c *cubic) resume(p *pipe, idle time.Duration) {
	if c.since > 0 {
		c.since = min(c.since+idle, p.lane.now)
	}
	if timeout := p.retransmitAfter(); idle > timeout && p.window > 10 {
		c.threshold = max(c.threshold, p.window*3/4)
		p.window, c.since = max(10, math.Ldexp(p.window, -int(min(idle/timeout, 20)))), 0
	}
}

func (c *cubic) lost(p *pipe, _ int, timeout bool) {
	if timeout && p.recoverAt != 0 {
		return
	}
	if c.since = 0; p.window < c.peak {
		c.peak = p.window * (1 + cubicKeeps) / 2
	} else {
		c.peak = p.window
	}
	c.threshold = max(math.Floor(p.window*cubicKeeps), 2)
	p.window = c.threshold
}

func (c *cubic) acked(p *pipe, t *train, roundTrip time.Duration, _ int) {
	if c.least == 0 || roundTrip < c.least {
		c.least = roundTrip
	}
	acked, filled := float64(t.packets), t.mark.fullAt >= t.number-1 || p.fullAt >= t.number
	if p.window < c.threshold {
		if filled || p.window < 2*float64(p.inFlight+t.packets) {
			p.window = min(p.window+acked, c.threshold)
		}
		if p.window >= 16 && roundTrip > c.least+min(max(c.least/8, 4*time.Millisecond), 16*time.Millisecond)+t.spread {
			c.threshold = p.window
		}
		return
	}
	if !filled || p.recoverAt != 0 {
		return
	}
	if c.since == 0 {
		c.since, c.reno, c.peak = t.ackAt, p.window, max(c.peak, p.window)
		c.toPeak = math.Cbrt((c.peak - p.window) / cubicScale)
	}
	past := (t.ackAt - c.since + c.least).Seconds() - c.toPeak
	c.reno += 3 * (1 - cubicKeeps) / (1 + cubicKeeps) * acked / p.window
	target := max(c.peak+cubicScale*past*past*past, c.reno)
	p.window += acked * min(max((target-p.window)/p.window, 0.01/p.window), 0.5)
}

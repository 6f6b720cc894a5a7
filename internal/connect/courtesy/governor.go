package courtesy

import (
	"time"

	"baton/internal/core/share"
)

const (
	// crowded is the queueing delay, in one direction, at which the relay slows repair. The total then stays within
	// 50 ms, counting both directions and what builds up before the relay notices.
	crowded = 15 * time.Millisecond
	// A cut leaves this share of the rate, or less for a queue that it would take over a second to clear.
	kept, leastKept = 0.88, 0.5
	// recovery is how long the rate takes to return to where the queue began.
	recovery = 2 * time.Second
	// mostShare of the declared uplink is what repair gets on an idle line, each way. Finding
	// out whether there is more would mean filling the queue.
	mostShare = 0.8
	// Repair always keeps 1/leastPart of the declared uplink, or another download in the house would stop it for
	// hours.
	leastPart = 16
	// Sockets take bytes in bursts, so it takes an average over this long to tell whether the relay fills its line.
	averaged = 2 * time.Second
)

// A governor finds the rate that one direction of the line has to spare. When it sees a queue it cuts the rate. It
// then returns to just under the rate that caused the queue, stays there for a while, and climbs ever faster.
type governor struct {
	rate, floor, ceiling float64
	summit               float64       // the rate that was moved at the last cut
	trough               float64       // the rate after that cut, as a share of summit
	pressed              time.Duration // how long since then the rate has held the traffic back
	deaf                 time.Duration // how much longer the probes show the queue from before the cut
	usual                rates         // see [averaged]
}

func newGovernor(declared float64) governor {
	return governor{rate: declared * mostShare, floor: declared / leastPart, ceiling: declared * mostShare, summit: declared * mostShare, trough: 1}
}

// rates are what a relay has lately moved in one direction, in bytes a second.
type rates struct{ repair, other float64 }

func (r *rates) approach(to rates, part float64) {
	r.repair += (to.repair - r.repair) * part
	r.other += (to.other - r.other) * part
}

// step returns the rate for repair, given the queue that the probes met. lag is how long a
// change takes to show in them.
func (g *governor) step(elapsed time.Duration, lately rates, queue, lag time.Duration) float64 {
	g.usual.approach(lately, min(1, elapsed.Seconds()/averaged.Seconds()))
	moved := lately.repair
	switch g.deaf -= elapsed; {
	case queue > crowded && g.deaf <= 0 && moved > g.floor:
		g.summit, g.trough = min(g.rate, moved), max(leastKept, kept-queue.Seconds())
		g.pressed, g.deaf = 0, lag+2*queue
	case queue <= crowded && moved > g.rate*kept*kept:
		g.pressed += elapsed
	}
	past := (g.pressed - recovery).Seconds() / recovery.Seconds()
	g.rate = min(max(g.floor, g.summit*(1+(1-g.trough)*past*past*past)), g.ceiling)
	return max(g.rate, g.least(lately))
}

// least returns the rate that repair keeps whatever the queue: a third of what the relay moves. While that traffic
// fills the line by itself, repair keeps its whole part, since what it gave up would only go to recipients.
func (g *governor) least(lately rates) float64 {
	if g.usual.repair+g.usual.other >= g.ceiling {
		return max(lately.other/2, min(g.usual.other*share.Routine.Weight(), g.ceiling))
	}
	return lately.other / 2
}

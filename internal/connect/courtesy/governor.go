package courtesy

import (
	"time"
)

const (
	// crowded is the queue, in one direction, at which the relay slows down. Both
	// directions together, and what builds up before it notices, stay within 50 ms.
	crowded = 15 * time.Millisecond
	// A cut leaves this share of the rate, or less for a queue that it would take over a second to clear.
	kept, leastKept = 0.88, 0.5
	// recovery is how long the rate takes to return to where the queue began.
	recovery = 2 * time.Second
	// mostShare of the declared uplink is what repair gets on an idle line, each way. Finding
	// out whether there is more would mean filling the queue.
	mostShare = 0.8
	// leastPart of the declared uplink is kept whatever others do, or a download in the
	// house would stop the relay for hours.
	leastPart = 16
)

// A governor finds the rate that one direction of the line has to spare. It cuts at a
// queue, comes back to just under the rate that caused it, lingers, and then climbs ever faster.
type governor struct {
	rate, floor, ceiling float64
	summit               float64       // the rate that was moved at the last cut
	trough               float64       // as a share of that
	pressed              time.Duration // how long since then the rate has held the traffic back
	deaf                 time.Duration // how much longer the probes show the queue from before the cut
}

func newGovernor(declared float64) governor {
	return governor{rate: declared * mostShare, floor: declared / leastPart, ceiling: declared * mostShare, summit: declared * mostShare, trough: 1}
}

// rates are what a relay has lately moved in one direction, in bytes a second.
type rates struct{ repair, other float64 }

// step returns the rate for repair, given the queue that the probes met. lag is how long a
// change takes to show in them. Repair keeps a third of what the relay itself moves.
func (g *governor) step(elapsed time.Duration, lately rates, queue, lag time.Duration) float64 {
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
	return max(g.rate, lately.other/2)
}

package courtesy

import "time"

// drift is how fast two clocks may drift apart. The smallest delay that was seen is forgotten at that rate.
const drift = 1e-4

// A least tracks the shortest delay that was seen, which is taken as the path's delay with no queue.
type least struct {
	delay time.Duration
	at    time.Time
}

// excess returns how much of a delay was spent in queues.
func (l *least) excess(delay time.Duration, now time.Time) time.Duration {
	if l.at.IsZero() {
		l.delay = delay
	} else {
		l.delay = min(delay, l.delay+time.Duration(float64(now.Sub(l.at))*drift))
	}
	l.at = now
	return delay - l.delay
}

// A gauge measures the queueing delay to one peer and back, each direction by itself. It uses the peer's clock,
// whose offset does not matter.
type gauge struct {
	out, back, both least
}

// A reading is the delays that one probe met.
type reading struct {
	up, down, roundTrip time.Duration
	at                  time.Time
}

func (g *gauge) read(sent, there, returned time.Time) reading {
	r := reading{up: g.out.excess(there.Sub(sent), returned), down: g.back.excess(returned.Sub(there), returned), at: returned}
	queued := g.both.excess(returned.Sub(sent), returned)
	if r.up+r.down > queued+crowded { // a clock has jumped
		g.out, g.back = least{}, least{}
	}
	r.up, r.down, r.roundTrip = min(r.up, queued), min(r.down, queued), g.both.delay
	return r
}

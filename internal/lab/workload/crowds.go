package workload

import (
	"errors"
	"time"
)

// Crowds is the recipe for some premieres at once, in a network of the true size. Only a model can play it.
type Crowds struct {
	// Relays have 100 to 1,000 Mbit/s, or 420 on average. Every other one is outbound-only.
	Relays int
	// Packages is how many lie on the relays. Each has so many Recipients, who all come at once.
	Packages, Recipients int
	// Sends is how many more such packages are sent meanwhile.
	Sends int
	Bytes int64
	Mbit  float64 // of each user
	Plain Plain
	// Lead is how long the network runs before the users come. Relays leave from the start, so repair is then under way.
	Lead time.Duration
}

// Premiere returns one crowd. Its plain load is the repair of all the other deliveries at the peak.
func Premiere() Crowds {
	return Crowds{Relays: 2000, Packages: 1, Recipients: 40, Bytes: 6e12, Mbit: 1000, Plain: Plain{Reachable: 0.24, OutboundOnly: 0.17}, Lead: 5 * time.Minute}
}

// Gathering is the time within which all users of [Crowds] start.
const Gathering = 5 * time.Second

// Validate reports whether c can be drawn.
func (c Crowds) Validate() error {
	isShare := func(share float64) bool { return share >= 0 && share <= 1 }
	switch {
	case c.Relays < 2*Copies:
		return errors.New("there must be at least six relays")
	case c.Packages < 0 || c.Sends < 0 || c.Packages+c.Sends == 0 || c.Recipients < 1:
		return errors.New("there must be at least one crowd or send, with at least one recipient")
	case c.Bytes < 1 || !(c.Mbit > 0):
		return errors.New("the packages' size and the users' links must be above zero")
	case !isShare(c.Plain.Reachable) || !isShare(c.Plain.OutboundOnly):
		return errors.New("the busy share of an uplink must be from 0 to 1")
	case c.Lead < Gathering:
		return errors.New("the network must run for at least 5s before the users come")
	}
	return nil
}

// Draw returns the workload, with churn for so long after the lead. The crowds' deliveries come first. Their
// recipients' times include that of the send, which a model leaves out.
func (c Crowds) Draw(seed uint64, lasts time.Duration) Workload {
	const queue = 100 * time.Millisecond
	rng := random(seed, 7)
	line := func(mbit float64) Line { return Line{Region: rng.IntN(len(RoundTrips)), Mbit: mbit, Queue: queue} }
	w := Workload{Name: "rush", Seed: seed, Keep: 7 * 24 * time.Hour, TimeScale: 1, DownOverUp: 4, Plain: c.Plain, Timeout: c.Lead + lasts}
	for i := range RecordNodes {
		w.Records = append(w.Records, Line{Region: i % len(RoundTrips), Mbit: 1000, Queue: queue})
	}
	newRelay := func() Relay {
		mbit := []float64{100, 100, 100, 300, 300, 300, 500, 500, 1000, 1000}[len(w.Relays)/2%10]
		return Relay{Line: line(mbit), DiskBytes: int64(min(mbit, 200) * 1e10), OutboundOnly: len(w.Relays)%2 == 1}
	}
	for range c.Relays {
		w.Relays = append(w.Relays, newRelay())
	}
	comes := func(after time.Duration) Trip {
		return Trip{line(c.Mbit), after + c.Lead + scale(Gathering, rng.Float64())}
	}
	for i := range c.Packages {
		d := Delivery{Bytes: c.Bytes, Sender: Trip{line(c.Mbit), time.Second + time.Duration(i)*time.Millisecond}}
		for range c.Recipients {
			d.Recipients = append(d.Recipients, comes(d.Sender.Needs(c.Bytes)))
		}
		w.Deliveries = append(w.Deliveries, d)
	}
	for range c.Sends {
		d := Delivery{Bytes: c.Bytes, Sender: comes(0)}
		for range c.Recipients {
			d.Crowd = append(d.Crowd, comes(ForGood))
		}
		w.Deliveries = append(w.Deliveries, d)
	}
	w.turnOver(rng, newRelay)
	return w
}

package workload

import (
	"math"
	"time"
)

// A slowing is the recipe for sends during which a twentieth of the relays slow to a tenth of their lines.
// Its timers are the true ones. Times are in seconds and bandwidths in Mbit/s.
type slowing struct {
	name     string
	sends    int
	lines    []float64  // of the senders, in turn
	needs    [2]float64 // on the sender's line: the least and the most
	startsBy float64
	slowsAt  float64
}

var slowings = []slowing{
	// Overlapping sends and their receives ask for about half of the uplink.
	{"slow-holders", 30, []float64{5, 10, 2, 25, 10}, [2]float64{20, 150}, 200, 60},
	// A third of that, for real processes on a few cores.
	{"slow-holders-short", 10, []float64{5, 10, 2, 25, 10}, [2]float64{20, 90}, 60, 15},
	// A slowed holder gets rows faster than it can take them, stripe after stripe, as in a send of terabytes.
	{"slow-holders-long", 1, []float64{100}, [2]float64{600, 600}, 1, 100},
}

func (s slowing) draw(seed uint64) Workload {
	const relays, queue = 80, 100 * time.Millisecond
	rng := random(seed, 7)
	w := Workload{Name: s.name, Seed: seed, Keep: 24 * time.Hour, TimeScale: 1, DownOverUp: 4, Timeout: 30 * time.Minute}
	for i := range RecordNodes {
		w.Records = append(w.Records, Line{Region: i % len(RoundTrips), Mbit: 100, Queue: queue})
	}
	lines := repeated([]float64{4, 15, 50}, 7, 2, 1)
	for i := range relays {
		w.Relays = append(w.Relays, Relay{Line: Line{Region: i % len(RoundTrips), Mbit: lines[i%len(lines)], Queue: queue}, DiskBytes: 20e9})
	}
	for i := range s.sends {
		between := s.startsBy / float64(s.sends)
		sender := trip(rng, s.lines[i%len(s.lines)], between*float64(i), between)
		needs := s.needs[0] * math.Pow(s.needs[1]/s.needs[0], rng.Float64())
		recipient := trip(rng, 2*sender.Mbit, sender.At.Seconds()+needs+10, 10)
		w.Deliveries = append(w.Deliveries, Delivery{Bytes: int64(needs*sender.PayloadRate()) + 1, Sender: sender, Recipients: []Trip{recipient}})
	}
	for _, relay := range rng.Perm(relays)[:relays/20] {
		w.Faults = append(w.Faults, Fault{At: seconds(s.slowsAt), Kind: Slows, Node: relay})
	}
	return w
}

package workload

import (
	"math/rand/v2"
	"time"
)

// A job is one delivery of the mission. Its sender and recipients have like lines.
type job struct {
	bytes, mbit float64
	recipients  int
}

// The longest come first, so that runs side by side end together.
var missionJobs = []job{
	{8e12, 1000, 1}, {6e12, 1000, 40}, {500e9, 200, 1}, {1e12, 500, 1}, {1e12, 1000, 1},
	{500e9, 500, 1}, {200e9, 200, 1}, {100e9, 100, 1}, {500e9, 1000, 1}, {250e9, 500, 1},
	{100e9, 200, 1}, {250e9, 1000, 1}, {250e9, 1000, 1}, {120e9, 500, 1}, {120e9, 500, 1},
	{80e9, 300, 1}, {50e9, 100, 1}, {50e9, 100, 1}, {50e9, 200, 1}, {50e9, 200, 1},
}

// Mission returns one delivery of the true size among 2,000 relays, half of them outbound-only. Any twenty seeds in
// a row have all its deliveries, of 50 GB to 8 TB, and seed 1 has the largest. To each, the others are part of
// the plain load. The run lasts so much longer than its transfers need. Only a model can play it.
func Mission(seed uint64, longer time.Duration) Workload {
	const (
		relays, measured = 2000, 2
		queue            = 100 * time.Millisecond
		// Recipients come once repair has had time to move some lots, and a crowd comes within some hours.
		waits, crowdWithin = time.Hour, 4 * time.Hour
	)
	rng, j := random(seed, 6), missionJobs[(seed+uint64(len(missionJobs))-1)%uint64(len(missionJobs))]
	line := func(mbit float64) Line { return Line{Region: rng.IntN(len(RoundTrips)), Mbit: mbit, Queue: queue} }
	w := Workload{Name: "mission", Seed: seed, Keep: 7 * 24 * time.Hour, TimeScale: 1, DownOverUp: 4, Plain: Plain{Reachable: 0.6, OutboundOnly: 0.2}}
	for i := range RecordNodes {
		w.Records = append(w.Records, Line{Region: i % len(RoundTrips), Mbit: 1000, Queue: queue})
	}
	newRelay := func() Relay {
		return Relay{Line: line([]float64{100, 200, 200, 500, 1000}[rng.IntN(5)]), DiskBytes: 1e12, OutboundOnly: rng.IntN(2) == 0}
	}
	for range relays {
		w.Relays = append(w.Relays, newRelay())
	}

	d := Delivery{Bytes: int64(j.bytes), Sender: Trip{Line: line(j.mbit)}}
	needs := d.Sender.Needs(d.Bytes)
	for i := range j.recipients {
		trip := Trip{line(j.mbit), needs + waits}
		if j.recipients > 1 {
			trip.At += scale(crowdWithin, rng.Float64())
		}
		if i < measured {
			d.Recipients = append(d.Recipients, trip)
		} else {
			d.Crowd = append(d.Crowd, trip)
		}
	}
	w.Deliveries, w.Timeout = []Delivery{d}, scale(2*needs, 1.1)+waits+crowdWithin+longer
	w.turnOver(rng, newRelay)
	return w
}

// turnOver has 5% of the relays leave in each hour, each for a new one, and 5% reboot.
func (w *Workload) turnOver(rng *rand.Rand, newRelay func() Relay) {
	const anHour, reboot = 0.05, 45 * time.Second
	live := rng.Perm(len(w.Relays))
	meanGap := scale(time.Hour, 1/(2*anHour*float64(len(live))))
	for at := scale(meanGap, rng.ExpFloat64()); at < w.Timeout; at += scale(meanGap, rng.ExpFloat64()) {
		struck := &live[rng.IntN(len(live))]
		if rng.IntN(2) == 0 {
			w.Faults = append(w.Faults, Fault{At: at, Kind: Reboots, Node: *struck, For: reboot})
			continue
		}
		successor := newRelay()
		successor.JoinsAt = at
		w.Faults = append(w.Faults, Fault{At: at, Kind: Leaves, Node: *struck})
		*struck, w.Relays = len(w.Relays), append(w.Relays, successor)
	}
}

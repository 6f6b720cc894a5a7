package workload

import (
	"slices"
	"time"
)

// A mainJob is one package from one sender to a crowd, which all begins at the handoff. Half of the relays are
// outbound-only. They have the uplink that other deliveries leave to a reachable relay in [Mission].
type mainJob struct {
	name               string
	relays, recipients int
	bytes              int64
	mbit               float64 // of the users
}

// The package would be 6 TB. Here it is what a machine with a disk of 32 GB can take.
var mainJobs = []mainJob{
	{"main-job", 2000, 40, 20e9, 1000},
	{"main-job-120", 120, 3, 6e9, 1000},
	{"main-job-24", 24, 3, 100e6, 40},
}

func (j mainJob) draw(seed uint64) Workload {
	const (
		queue, reboot = 50 * time.Millisecond, 45 * time.Second
		// In each of the network's hours, this share of the relays leaves, and as many reboot.
		anHour = 0.05
	)
	shares, rng := []float64{0.04, 0.08, 0.08, 0.2, 0.4}, random(seed, 12)
	w := Workload{Name: j.name, Seed: seed, Keep: 7 * 24 * time.Hour, TimeScale: TimeScale, DownOverUp: 4, Timeout: 12 * time.Minute, Apart: true}
	line := func(i int, mbit float64) Line { return Line{Region: i % len(RoundTrips), Mbit: mbit, Queue: queue} }
	for i := range RecordNodes {
		w.Records = append(w.Records, line(i, j.mbit))
	}
	for i := range j.relays {
		w.Relays = append(w.Relays, Relay{Line: line(i, j.mbit*shares[i%len(shares)]), DiskBytes: 1e12, OutboundOnly: i%2 == 1})
	}
	d := Delivery{Bytes: j.bytes, Sender: Trip{Line: line(1, j.mbit)}}
	for i := range j.recipients {
		d.Recipients = append(d.Recipients, Trip{Line: line(i, j.mbit)})
	}
	w.Deliveries = []Delivery{d}

	gap := scale(time.Hour/TimeScale, 1/(2*anHour*float64(j.relays)))
	for i, relay := range rng.Perm(j.relays) {
		fault := Fault{At: scale(gap, float64(i)+rng.Float64()), Kind: Leaves, Node: relay}
		if i%2 == 1 {
			fault.Kind, fault.For = Reboots, reboot/TimeScale
		}
		w.Faults = append(w.Faults, fault)
	}
	w.Faults = slices.DeleteFunc(w.Faults, func(f Fault) bool { return f.At > w.Timeout })
	return w
}

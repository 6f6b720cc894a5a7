package workload

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// MainJob is what a transfer needs at least to count as the main job.
const MainJob = 30 * time.Minute

// A lasting is the recipe for a workload with true timers and the churn that the network is built for.
type lasting struct {
	name string
	// needs is each measured transfer's time on its own line.
	needs time.Duration
	// load multiplies the demand on the relays, by dividing their lines.
	load float64
}

var lastings = []lasting{{"long", MainJob, 1}, {"long-double", MainJob, 2}, {"long-short", 5 * time.Minute, 1}}

// draw has eight sends and 27 receives of one package run side by side. With the builders' inputs
// they ask for 57% of the reachable uplink. The eight are received after the peak.
func (l lasting) draw(seed uint64) Workload {
	const (
		relays, crowd    = 72, 27
		crowdMbit, queue = 30, 100 * time.Millisecond
		fastMbit         = 200
	)
	rng := random(seed, 3)
	line := func(mbit float64) Line { return Line{Region: rng.IntN(len(RoundTrips)), Mbit: mbit, Queue: queue} }
	bytes := func(on Line) int64 { return int64(on.PayloadRate()*l.needs.Seconds()) + 1 }
	w := Workload{Name: l.name, Seed: seed, Keep: 24 * time.Hour, TimeScale: 1, DownOverUp: 4}
	for i := range RecordNodes {
		w.Records = append(w.Records, Line{Region: i % len(RoundTrips), Mbit: 100, Queue: queue})
	}
	for i := range relays {
		w.Relays = append(w.Relays, Relay{Line: line([]float64{25, 50, 50, 100}[i%4] / l.load), DiskBytes: 20e9, OutboundOnly: i%3 == 0})
	}

	crowded := Delivery{Bytes: bytes(Line{Mbit: crowdMbit}), Sender: Trip{Line: line(fastMbit)}}
	peak := scale(crowded.Sender.Needs(crowded.Bytes), 1.1) + 20*time.Second
	within := func(share float64) time.Duration { return scale(l.needs, share*rng.Float64()).Round(time.Millisecond) }
	for range crowd {
		crowded.Recipients = append(crowded.Recipients, Trip{line(crowdMbit), peak + within(0.08)})
	}
	w.Deliveries = append(w.Deliveries, crowded)
	after := peak + scale(l.needs, 1.15)
	for _, mbit := range []float64{12, 16, 20, 24, 28, 36, 44, 52} {
		sender := Trip{line(mbit), peak + within(0.08)}
		w.Deliveries = append(w.Deliveries, Delivery{Bytes: bytes(sender.Line), Sender: sender, Recipients: []Trip{{line(fastMbit), after}}})
	}
	w.Timeout = 2*after + 5*time.Minute
	w.churn(rng, after)
	return w
}

// churn has 5% of the relays leave for good in each hour until a time, and 5% reboot.
func (w *Workload) churn(rng *rand.Rand, until time.Duration) {
	const anHour, reboot = 0.05, 45 * time.Second
	each := int(math.Ceil(anHour * until.Hours() * float64(len(w.Relays))))
	for i, relay := range rng.Perm(len(w.Relays))[:2*each] {
		fault := Fault{At: scale(until, rng.Float64()).Round(time.Millisecond), Kind: CutOff, Node: relay, For: ForGood}
		if i >= each {
			fault.Kind, fault.For = Reboots, reboot
		}
		w.Faults = append(w.Faults, fault)
	}
	sortFaults(w.Faults)
}

// jamNames has the workload with true timers, and with each trigger that is not a matter of the machine.
var jamNames = []string{"jam", "jam-fast", "jam-throttled"}

// JamTrigger is when "jam-throttled" has every uplink cut to a third, for a minute.
const JamTrigger = 2 * time.Minute

// jam has many overlapping sends ask for half of the uplink of relays, of which most are slow and a fifth are ten times as fast.
func jam(name string, seed uint64) Workload {
	const relays, sends, startsBy, slowMbit = 80, 90, 330, 2
	rng := random(seed, 4)
	w := Workload{Name: name, Seed: seed, Keep: 24 * time.Hour, TimeScale: 1, DownOverUp: 4, Timeout: 30 * time.Minute}
	for i := range RecordNodes {
		w.Records = append(w.Records, Line{Region: i % len(RoundTrips), Mbit: 100, Queue: 50 * time.Millisecond})
	}
	for i := range relays {
		line := Line{Region: i % len(RoundTrips), Mbit: slowMbit, Queue: 100 * time.Millisecond}
		if i%5 == 0 {
			line.Mbit *= 10
		}
		w.Relays = append(w.Relays, Relay{Line: line, DiskBytes: 2e9})
	}
	for i := range sends {
		sender := trip(rng, []float64{2, 5, 2, 10, 5}[i%5], startsBy*float64(i)/sends, float64(startsBy)/sends)
		needs := 60 * math.Pow(2, rng.Float64())
		// Recipients come once the sends are over, to check the bytes.
		recipient := trip(rng, 20, startsBy+150, 180)
		w.Deliveries = append(w.Deliveries, Delivery{Bytes: int64(needs * sender.PayloadRate()), Sender: sender, Recipients: []Trip{recipient}})
	}
	for i, relay := range rng.Perm(relays)[:4] {
		fault := Fault{At: seconds(startsBy * rng.Float64()), Kind: []FaultKind{Dies, Freezes, Slows, Reboots}[i], Node: relay}
		if fault.Kind == Reboots {
			fault.For = 45 * time.Second
		}
		w.Faults = append(w.Faults, fault)
	}
	switch name {
	case "jam-fast":
		w.TimeScale = 60
	case "jam-throttled":
		for relay := range relays {
			if !slices.ContainsFunc(w.Faults, func(f Fault) bool { return f.Node == relay && f.Kind == Slows }) {
				w.Faults = append(w.Faults, Fault{At: JamTrigger, Kind: Throttled, Node: relay, For: time.Minute})
			}
		}
	}
	sortFaults(w.Faults)
	return w
}

package workload

import (
	"fmt"
	"math"
	"slices"
	"time"
)

// A fleet is the recipe for a workload on machines of one core each. Times are in seconds and bandwidths in Mbit/s.
//
// The two largest have a host for each machine, and a third of them in each region: the users, the
// relays, the record nodes, a successor to one of these, and the operator.
type fleet struct {
	machines int
	relays   int // half of them outbound-only
	classes  []class
	// Every send has begun before the peak, and every delivery's last receive ends after it.
	peak float64

	// The crowd is one large delivery, whose send comes first.
	bytes             int64
	recipients        int
	sender, recipient float64
}

// A class is deliveries to one recipient each, whose line is like the sender's.
type class struct {
	count  int
	lines  []float64
	needs  [2]float64
	starts [2]float64
}

var (
	// No line is over 100 Mbit/s, which is about what such a core carries with room to spare.
	shortLines  = []float64{20, 5, 100, 2, 10, 50, 5, 20, 2, 10}
	mediumLines = []float64{10, 2, 20, 5, 50, 2, 10, 5}
	longLines   = []float64{5, 2, 10, 20}
)

func classes(short, medium, long int) []class {
	return []class{
		{short, shortLines, [2]float64{20, 22}, [2]float64{170, 295}},
		{medium, mediumLines, [2]float64{61, 120}, [2]float64{60, 295}},
		{long, longLines, [2]float64{301, 305}, [2]float64{0, 5}},
	}
}

// The large delivery would be 20 GB, but that is 28 minutes each way at 100 Mbit/s.
var fleets = []fleet{
	{1000, 354, classes(100, 99, 100), 300, 3e9, 40, 100, 75},
	{100, 40, classes(8, 8, 8), 300, 3e9, 4, 100, 75},
	{10, 12, classes(2, 2, 2), 300, 600e6, 2, 20, 15},
	{1, 8, []class{{3, longLines, [2]float64{20, 22}, [2]float64{38, 55}}}, 56, 40e6, 2, 10, 5},
}

func (f fleet) name() string { return fmt.Sprint("fleet-", f.machines) }

func (f fleet) draw(seed uint64) Workload {
	const (
		recordMbit, queue = 100, 50 * time.Millisecond
		// The peak asks for this share of the reachable relays' uplink. The others make some of the copies.
		asks = 0.6
	)
	rng := random(seed, 2)
	w := Workload{Name: f.name(), Seed: seed, Keep: 24 * time.Hour}
	for i := range RecordNodes {
		w.Records = append(w.Records, Line{Region: i % len(RoundTrips), Mbit: recordMbit, Queue: queue})
	}
	for i := range f.relays {
		line := Line{Region: i % len(RoundTrips), Mbit: float64(2 + i%(f.relays/2)/len(RoundTrips)%3), Queue: queue}
		w.Relays = append(w.Relays, Relay{Line: line, OutboundOnly: i >= f.relays/2})
	}

	crowded := Delivery{Bytes: f.bytes, Sender: trip(rng, f.sender, 0, 5)}
	for range f.recipients {
		crowded.Recipients = append(crowded.Recipients, trip(rng, f.recipient, 1.05*crowded.Sender.Needs(f.bytes).Seconds()+10, 10))
	}
	w.Deliveries = append(w.Deliveries, crowded)
	for _, c := range f.classes {
		for i := range c.count {
			sender := trip(rng, c.lines[i%len(c.lines)], c.starts[0], c.starts[1]-c.starts[0])
			needs := c.needs[0] * math.Pow(c.needs[1]/c.needs[0], rng.Float64())
			from := max(sender.At.Seconds()+1.03*needs+8, f.peak+5-needs)
			recipient := trip(rng, sender.Mbit, from, max(5, f.peak+40-from))
			w.Deliveries = append(w.Deliveries, Delivery{Bytes: int64(needs*sender.PayloadRate()) + 1, Sender: sender, Recipients: []Trip{recipient}})
		}
	}

	for _, relay := range rng.Perm(f.relays)[:(f.relays+19)/20] {
		w.Faults = append(w.Faults, Fault{At: seconds(f.peak), Kind: CutOff, Node: relay, For: ForGood})
	}
	dead := rng.IntN(RecordNodes)
	w.Faults = append(w.Faults, Fault{At: seconds(f.peak), Kind: RecordDies, Node: dead, For: seconds(f.peak / 10)})

	var users []*Trip
	for i := range w.Deliveries {
		d := &w.Deliveries[i]
		users = append(users, &d.Sender)
		for j := range d.Recipients {
			users = append(users, &d.Recipients[j])
		}
	}
	hosts := make([]int, len(RoundTrips))
	for _, line := range append([]Line{w.Records[0], w.Records[dead]}, w.Records...) {
		hosts[line.Region]++
	}
	for _, relay := range w.Relays {
		hosts[relay.Region]++
	}
	for _, i := range rng.Perm(len(users)) {
		users[i].Region = slices.Index(hosts, slices.Min(hosts))
		hosts[users[i].Region]++
	}
	return w.asking(asks*w.ReachableUplink()/w.Uplink(), 0.25)
}

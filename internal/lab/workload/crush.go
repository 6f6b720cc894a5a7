package workload

import "time"

// A crush is the recipe for a [fleet] in which a crowd fills the reachable uplinks while short transfers come and go,
// and a twentieth of the relays fail in each minute.
type crush struct {
	name string
	fleet
}

// The first is for real processes on four cores. The second has the rates of a run on hundreds of machines.
var crushes = []crush{
	{"crush-small", fleet{0, 48, []class{
		{12, []float64{5, 2, 16, 10}, [2]float64{20, 22}, [2]float64{30, 130}},
		{4, []float64{2, 5}, [2]float64{61, 70}, [2]float64{10, 70}},
	}, 100, 100e6, 8, 16, 8}},
	{"crush", fleet{0, 120, []class{
		{16, []float64{20, 5, 100, 50}, [2]float64{20, 22}, [2]float64{30, 130}},
		{4, []float64{10, 20}, [2]float64{61, 70}, [2]float64{10, 70}},
	}, 100, 600e6, 16, 100, 50}},
}

func (c crush) draw(seed uint64) Workload {
	const lasts, asks = 3 * time.Minute, 0.7
	w, rng := c.fleet.draw(seed), random(seed, 11)
	w.Name, w.Faults, w.NoPunches = c.name, nil, true
	faults := []Fault{{Kind: Dies}, {Kind: Freezes}, {Kind: CutOff, For: ForGood}}
	for i, relay := range rng.Perm(c.relays)[:int(float64(c.relays)*lasts.Minutes()/20)] {
		fault := faults[i%len(faults)]
		fault.At, fault.Node = seconds(lasts.Seconds()*rng.Float64()), relay
		w.Faults = append(w.Faults, fault)
	}
	sortFaults(w.Faults)
	return w.asking(asks*w.ReachableUplink()/w.Uplink(), 0.25)
}

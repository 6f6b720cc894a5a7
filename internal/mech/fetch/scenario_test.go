package fetch

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

var (
	seeds   = flag.Int("scenarios", 0, "run TestScenarios with this many seeds")
	gigabit = flag.Bool("gigabit", false, "run TestScenarios with 2.6 GB on 1 Gbit/s")
)

// A scenario is a transfer that needs 32 s on the recipient's link.
type scenario struct {
	name      string
	roundTrip time.Duration
	prepare   func(*world, *rand.Rand)
}

// unequal gives the relays uplinks of 5 to 200 Mbit/s.
func unequal(w *world, random *rand.Rand) {
	for _, m := range w.relays {
		m.uplink = 5 * mbit * math.Pow(40, random.Float64())
	}
}

func crawling(w *world, random *rand.Rand) {
	unequal(w, random)
	for _, m := range w.relays[:len(w.relays)/10] {
		m.uplink = mbit * (0.05 + random.Float64()/2)
	}
}

// dipping cuts the link to a tenth three times. It averages its full rate.
func dipping(w *world, random *rand.Rand) {
	unequal(w, random)
	for at := 4 * time.Second; at < 28*time.Second; at += 8 * time.Second {
		w.after(at, func() { w.downlink = 10 * mbit })
		w.after(at+3*time.Second, func() { w.downlink = 190 * mbit })
		w.after(at+6*time.Second, func() { w.downlink = 100 * mbit })
	}
}

var scenarios = []scenario{
	{"healthy", 40 * time.Millisecond, func(*world, *rand.Rand) {}},
	{"unequal", 40 * time.Millisecond, unequal},
	{"unequal, 200 ms", 200 * time.Millisecond, unequal},
	{"one freezes, one dies", 40 * time.Millisecond, func(w *world, random *rand.Rand) {
		unequal(w, random)
		w.after(16*time.Second, func() { w.flows[0].relay.uplink, w.flows[len(w.flows)-1].relay.dead = 0, true })
	}},
	{"a tenth crawl", 40 * time.Millisecond, crawling},
	{"a tenth crawl, 200 ms", 200 * time.Millisecond, crawling},
	{"five freeze at the end", 40 * time.Millisecond, func(w *world, random *rand.Rand) {
		unequal(w, random)
		w.after(31*time.Second, func() {
			for _, f := range w.flows[:min(5, len(w.flows))] {
				f.relay.uplink = 0
			}
		})
	}},
	{"own link dips", 40 * time.Millisecond, dipping},
	{"own link dips, 200 ms", 200 * time.Millisecond, dipping},
	{"lossy, 1.1 Mbit/s a flow", 150 * time.Millisecond, func(w *world, _ *rand.Rand) { w.flowCap = 1.1 * mbit }},
}

// TestScenarios prints the table in docs/receiving.md.
func TestScenarios(t *testing.T) {
	if *seeds == 0 {
		t.Skip("a measurement; run it with -scenarios 9")
	}
	rows, link := 6, 100.0*mbit
	if *gigabit {
		rows, link = 38, 1000*mbit
	}
	p := newParcel(1<<20, 64, 6, rows, 19, nil)
	for _, s := range scenarios {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			var stretch, waste, flows []float64
			for seed := range uint64(*seeds) {
				synctest.Test(t, func(t *testing.T) {
					w := newWorld(p, 200, 3, link, 100*mbit, s.roundTrip, seed)
					s.prepare(w, rand.New(rand.NewPCG(seed, 1)))
					end := w.fetch(t, time.Hour)
					if end.err != nil {
						t.Fatal(end.err)
					}
					stretch, waste, flows = append(stretch, end.stretch), append(waste, 100*end.waste), append(flows, float64(w.mostFlows))
				})
			}
			fmt.Printf("| %s | %s | %s | %.0f |\n", s.name, spread("%.3f", stretch), spread("%.1f%%", waste), slices.Max(flows))
		})
	}
}

// spread shows the median and the worst.
func spread(format string, values []float64) string {
	slices.Sort(values)
	return fmt.Sprintf(format+" ("+format+")", values[len(values)/2], values[len(values)-1])
}

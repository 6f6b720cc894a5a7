package sim

import (
	"testing"
	"time"
)

// Every copy is replaced more than once, and most leavers come back, so that lots have a surplus and lose it again.
func TestRepairKeepsLotsSpreadOverRegions(t *testing.T) {
	for seed := range uint64(2) {
		s := Peak(200)
		s.Seed, s.Duration, s.Tick, s.Keepers, s.StandIn = seed, 2*day, time.Minute, 1, true
		s.Deliveries, s.Smallest, s.Biggest, s.Largest, s.Hold = 1, gb, 20*gb, 0, 1000*day
		s.Regions, s.Shape, s.Returns = []float64{0.5, 0.5}, 0.5, 0.7
		r := run(t, s)
		if r.Repairs < 3*r.End.Lots || r.mostConfined() > 6 {
			t.Errorf("seed %d:\n%s", seed, r)
		}
	}
}

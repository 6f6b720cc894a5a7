package seeded

import (
	"slices"
	"testing"
	"time"

	"baton/internal/lab/workload"
)

// A sender that has waited in line has dropped the picks that it made beforehand.
func TestASendThatWaitedLeavesFewLotsToSlowRelaysAlone(t *testing.T) {
	t.Parallel()
	const slowMbit = 20
	s := Scenario{
		work: func(seed uint64) workload.Workload {
			w := plain(seed, 60, 3, single(30e6, workload.Line{Mbit: 50}))
			for i := range w.Relays {
				class := []int{0, 0, 0, 1, 1, 1, 1, 2, 2, 3}[i%10]
				w.Relays[i].Mbit, w.Relays[i].DiskBytes = []float64{slowMbit / 2, slowMbit, 2 * slowMbit, 5 * slowMbit}[class], []int64{8e9, 5e9, 3e9, 2.5e9}[class]
			}
			return w
		},
		prepare: func(net *Network) {
			for _, node := range net.Records {
				node.Freeze()
				net.After(15*time.Second, node.Thaw)
			}
		},
		goals: func(net *Network) error {
			d, slowLots := net.Deliveries[0], 0
			for lot := range d.Geometry.Lots() {
				if !slices.ContainsFunc(d.Holders(lot), func(r *Relay) bool { return r.Line().Up > slowMbit*1e6 }) {
					slowLots++
				}
			}
			return miss(slowLots < d.Geometry.Lots()/5, "%d lots have only slow holders", slowLots)
		},
	}
	if result := s.Run(1, nil); result.Broken != nil || result.Missed != nil {
		t.Errorf("broken: %v; missed: %v", result.Broken, result.Missed)
	}
}

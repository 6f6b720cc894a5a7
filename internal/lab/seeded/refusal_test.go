package seeded

import (
	"testing"
	"time"

	"baton/internal/lab/workload"
)

// A relay that holds no lot of a delivery does not know its grant, whatever it was once told.
func TestANeededRelayThatRefusedAtFirstIsUsedOnceItIsWell(t *testing.T) {
	t.Parallel()
	s := Scenario{
		work: func(seed uint64) workload.Workload {
			return plain(seed, 3, 1, single(6e6, workload.Line{Mbit: 50}))
		},
		prepare: func(net *Network) {
			r := net.Relays[0]
			r.store.failing = true
			net.After(5*time.Second, func() { r.store.failing = false })
		},
		limit: 20 * time.Second, // sooner than an idle connection is closed
	}
	if result := s.Run(1, nil); result.Broken != nil {
		t.Error(result.Broken)
	}
}

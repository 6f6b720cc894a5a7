package admission_test

import (
	"slices"
	"testing"
	"time"

	"baton/internal/core/admission"
	"baton/internal/core/geometry"
	"baton/internal/core/network"
	"baton/internal/core/roster"
)

// These are the figures of "How many volunteers you need" in docs/operators.md.
func TestVolunteersForTwoTerabytes(t *testing.T) {
	const mbit = 1e6 / 8
	master := func(volunteers int) (o admission.Offer) {
		o = offer(1, 2e12)
		o.Geometry, _ = geometry.PlanAmong(volunteers, 100, 2e12)
		return o
	}
	for volunteers, want := range map[int]int64{15: 6.6e12, 16: 7.2e12} {
		if stored := admission.Stored(master(volunteers).Geometry, 3); stored < want-0.05e12 || stored > want+0.05e12 {
			t.Errorf("among %d volunteers 2 TB takes %d bytes on relays, and docs/operators.md says %d", volunteers, stored, want)
		}
	}
	churning := func(n int) error {
		gate := gateWith()
		gate.Heed(func() time.Duration { return churningLife })
		return gate.Decide(master(n), roster.New(relays(slices.Repeat([]int64{3e12}, n)...)), start)
	}
	if churning(13) == nil || churning(14) != nil {
		t.Errorf("docs/operators.md says that 14 servers which come and go take 2 TB; 13 give %v, and 14 give %v", churning(13), churning(14))
	}
	for _, c := range []struct {
		name             string
		capacity, uplink int64
		openOneIn, want  int
	}{
		{"slow homes", 60e9, 20 * mbit, 1, 217},
		{"fast homes", 300e9, 100 * mbit, 1, 51},
		{"fast homes with large disks", 1e12, 100 * mbit, 1, 51},
		{"fast homes with larger disks", 3e12, 100 * mbit, 1, 51},
		{"fast homes, half with no open port", 300e9, 100 * mbit, 2, 51},
		{"servers", 3e12, 1000 * mbit, 1, 3},
	} {
		all := relays(slices.Repeat([]int64{c.capacity}, 250)...)
		for i := range all {
			all[i].Uplink = c.uplink
			if (i+1)%c.openOneIn != 0 {
				all[i].Addr = network.Via("192.0.2.1:7440")
			}
		}
		fewest := 1
		for fewest < len(all) && gateWith().Decide(master(fewest), roster.New(slices.Clone(all[:fewest])), start) != nil {
			fewest++
		}
		if fewest != c.want {
			t.Errorf("%s: 2 TB is first admitted with %d volunteers, and docs/operators.md says %d", c.name, fewest, c.want)
		}
	}
}

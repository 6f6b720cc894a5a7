package admission_test

import (
	"fmt"
	"testing"

	"baton/internal/core/admission"
	"baton/internal/core/geometry"
	"baton/internal/core/identity"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
)

func TestARestrictedOfferWaitsForFullDisksButNotForSmallOrFewOnes(t *testing.T) {
	g, _ := geometry.Plan(100, 100e6)
	offer := admission.Offer{Geometry: g, Copies: 3, Holders: roster.Filter{Regions: []string{"north"}}}
	for name, c := range map[string]struct {
		free  []int64
		given int64
		waits bool
	}{
		"two full disks":    {[]int64{1e9, 1e9, 0, 0}, 1e9, true},
		"small disks":       {[]int64{10e6, 10e6, 10e6, 10e6}, 10e6, false},
		"two volunteers":    {[]int64{1e9, 0}, 1e9, false},
		"nearly full disks": {[]int64{1e9, 1e9, 10e6, 10e6}, 1e9, true},
		"small, full disks": {[]int64{0, 0, 0, 0}, 10e6, false},
	} {
		var relays []roster.Relay
		for i, free := range c.free {
			relays = append(relays, roster.Relay{ID: identity.ID{byte(i)}, Volunteer: fmt.Sprint(i), RankKey: roster.RankKey{byte(i + 1)}, Region: "north", Capacity: free + 1e6, Free: free, Withheld: c.given - free, Uplink: 1e9})
		}
		if err := admission.CheckWorthWaiting(offer, roster.New(relays), placement.MeanLife); (err == nil) != c.waits {
			t.Errorf("with %s: %v", name, err)
		}
		for i := range relays {
			relays[i].Draining = true
		}
		if err := admission.CheckWorthWaiting(offer, roster.New(relays), placement.MeanLife); (err == nil) != c.waits {
			t.Errorf("with %s that are about to rest: %v", name, err)
		}
	}
}

package admission_test

import (
	"fmt"
	"strings"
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

func TestAnOfferThatWaitsForTheVolunteersHoursIsToldSo(t *testing.T) {
	list := relays(1e9, 1e9, 1e9, 1e9, 1e9)
	for i := range 3 {
		list[i].Away = roster.HourSet(0).With(7)
	}
	restricted := offer(2, 1000)
	restricted.Holders.Volunteers = []string{"2", "3", "4"}
	for _, o := range []admission.Offer{offer(1, 1000), restricted} {
		if err := gateWith().Decide(o, roster.New(list), start); err == nil || !strings.Contains(err.Error(), "07:00 UTC") {
			t.Errorf("on %s it is told: %v", o.Holders, err)
		}
	}
}

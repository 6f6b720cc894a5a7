package courtesy

import (
	"fmt"
	"testing"

	"baton/internal/core/allowance"
	"baton/internal/core/identity"
	"baton/internal/core/roster"
)

func TestATestUploadSparesSmallMonthlyLimits(t *testing.T) {
	var relays []roster.Relay
	limits := map[identity.ID]int64{}
	for i, limit := range []int64{0, 2e9, 99e9, 100e9, 1e12} {
		id := identity.ID{byte(i + 1)}
		limits[id] = limit
		relays = append(relays, roster.Relay{ID: id, Addr: fmt.Sprintf("192.0.2.%d:7500", i+1), Volunteer: fmt.Sprint(i), Uplink: allowance.Terms{MonthlyLimit: limit}.Sustained(1e7)})
	}
	peers := trialPeersOf(identity.ID{}, roster.New(relays))
	for _, peer := range peers {
		if limit := limits[peer.ID]; limit > 0 && limit < 100e9 {
			t.Errorf("it goes to a relay that may move %d bytes a month", limit)
		}
	}
	if len(peers) != 3 {
		t.Errorf("it goes to %d relays, want 3", len(peers))
	}
}

func TestATestUploadPassesOverItsOwnSiteUnlessAllAreThere(t *testing.T) {
	for outside, want := range map[int]int{0: trialPeers, 3: 3} {
		var relays []roster.Relay
		for i := range 10 + outside {
			addr := fmt.Sprintf("192.0.2.%d:7500", i+1)
			if i >= 10 {
				addr = fmt.Sprintf("198.51.100.%d:7500", i)
			}
			relays = append(relays, roster.Relay{ID: identity.ID{byte(i + 1)}, Addr: addr, Volunteer: fmt.Sprint(i), Uplink: 1e8 - int64(i)})
		}
		if peers := trialPeersOf(identity.ID{1}, roster.New(relays)); len(peers) != want {
			t.Errorf("with %d relays outside, it goes to %v", outside, peers)
		}
	}
}

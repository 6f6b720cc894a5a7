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

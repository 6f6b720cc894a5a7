package share_test

import (
	"errors"
	"testing"

	"baton/internal/core/delivery"
	"baton/internal/core/geometry"
	"baton/internal/core/roster"
	"baton/internal/core/share"
)

func TestASenderGetsMostOfRepairsRoomOnlyWhileTheNetworkIsShort(t *testing.T) {
	g, err := geometry.Plan(100, 1e9)
	if err != nil {
		t.Fatal(err)
	}
	relays, lot := roster.New([]roster.Relay{{Volunteer: "v", Capacity: 1e12, Free: 1e12}}), g.LotBytes(0)
	for short, kept := range map[roster.Shortage]int64{roster.NoShortage: 50, roster.Severe: 10} {
		for free := range int64(60) {
			space := share.NewSpace(1000*lot, free*lot, share.CrowdOf(relays.WithShortage(short)), nil)
			if err := space.Reserve(delivery.ID{}, share.Offer{Geometry: g, Copies: 3}, 0, nil); errors.Is(err, share.ErrFull) != (free <= kept) {
				t.Errorf("short of room: %v; with room for %d lots of 1,000: %v", short, free, err)
			}
		}
	}
}

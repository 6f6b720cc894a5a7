package placement_test

import (
	"slices"
	"testing"

	"baton/internal/core/placement"
	"baton/internal/core/roster"
)

const daytime roster.HourSet = 0x3fff00

// nightly returns a network in which only every fifth relay works by day.
func nightly(relays int) *roster.Roster {
	return network(relays, func(i int, r *roster.Relay) {
		if i%5 != 0 {
			r.Away = daytime
		}
	})
}

func TestEveryLotGetsAHolderForEveryHour(t *testing.T) {
	for _, relays := range []int{15, 1000} {
		_, holders := mustPlace(t, 1e9, nightly(relays))
		for lot, relays := range holders {
			if !slices.ContainsFunc(relays, func(r roster.Relay) bool { return r.Away == 0 }) {
				t.Fatalf("all holders of lot %d rest by day", lot)
			}
		}
	}
}

func TestHoursThatNoRelayCoversDoNotWidenAnUpload(t *testing.T) {
	_, plain := mustPlace(t, 1e11, network(1000, nil))
	_, holders := mustPlace(t, 1e11, network(1000, func(_ int, r *roster.Relay) { r.Away = daytime }))
	if got, want := len(loads(holders)), len(loads(plain)); got > want+want/10 {
		t.Errorf("the upload uses %d relays, and %d without hours", got, want)
	}
}

func TestTheOnlyCopyThatWorksByDayIsNoSurplus(t *testing.T) {
	r := nightly(5)
	counter := placement.NewCounter(placement.Terms{Geometry: plan(t, 1e9), Copies: 3}, r)
	var byDay placement.Witness
	var byNight []placement.Witness
	for _, relay := range r.Relays() {
		if relay.Away == 0 {
			byDay.Relay = &relay
		} else {
			byNight = append(byNight, placement.Witness{Relay: &relay, Placed: true})
		}
	}
	if counter.Surplus(0, byDay, byNight) != nil {
		t.Error("the copy that works by day is surplus")
	}
	if counter.Surplus(0, placement.Witness{Relay: byNight[0].Relay}, byNight[1:]) == nil {
		t.Error("a fourth copy with the same hours is no surplus")
	}
}

func TestHoursGatherNoOnlyCopiesOnOneRelay(t *testing.T) {
	g := plan(t, 1e8)
	holders, err := placeAll(uploader(g, 1, nightly(20), 1), g, 1)
	for _, lots := range loads(holders) {
		if err != nil || lots > g.Parity {
			t.Fatalf("a relay has %d lots of the stripe: %v", lots, err)
		}
	}
}

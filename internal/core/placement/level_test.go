package placement_test

import (
	"testing"
	"time"

	"baton/internal/core/identity"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
)

// holding returns relays with lines of 100 Mbit/s and disks of 2 TB, of which each holds what its line moves in so many hours.
func holding(relays int, hours func(i int) float64) *roster.Roster {
	return network(relays, func(i int, r *roster.Relay) {
		r.Capacity, r.Uplink = 2e12, 12.5e6
		r.Free = r.Capacity - int64(hours(i)*time.Hour.Seconds()*float64(r.Uplink))
	})
}

// secondCopies returns for how many of 70 lots a keeper finds a further holder on r, of the relays that are not busy.
func secondCopies(t *testing.T, r *roster.Roster, urgent bool, busy func(roster.Relay) bool) (found int) {
	g := plan(t, 1e8)
	placer := placement.New(placement.Config{
		Geometry: g, Copies: 3, Counter: placement.NewCounter(terms(g, 3), r), Urgent: func() bool { return urgent },
		Doubt: func(id identity.ID) (excluded, avoided bool) {
			relay, _ := r.Get(id)
			return busy(relay), false
		},
	}, r, seeded(1))
	for lot := range 70 {
		placer.Note(lot, r.Relays()[lot%len(r.Relays())])
		if _, err := placer.PickAnywhere(lot); err == nil {
			found++
		}
	}
	return found
}

func TestRoutineRepairWaitsForABusyRelayRatherThanOverfillAnOldOne(t *testing.T) {
	isYoung := func(r roster.Relay) bool { return r.Free == r.Capacity }
	for _, c := range []struct {
		relays int
		urgent bool
		found  int
	}{{200, false, 0}, {2000, false, 0}, {200, true, 70}, {64, false, 70}} {
		r := holding(c.relays, func(i int) float64 { return float64(i%2) * 8 })
		if found := secondCopies(t, r, c.urgent, isYoung); found != c.found {
			t.Errorf("%+v: %d lots went to old relays", c, found)
		}
	}
}

// Admission fills a calm network further, and one that has shrunk may be full to its disks' ends.
func TestTheLevelLeavesRoomHoweverFullANetworkIs(t *testing.T) {
	for _, hours := range []float64{0, 6, 7, 11, 20, 40} {
		r := holding(300, func(int) float64 { return hours })
		if found := secondCopies(t, r, false, func(roster.Relay) bool { return false }); found != 70 {
			t.Errorf("where each relay holds %v hours of its line, %d of 70 lots find a holder", hours, found)
		}
	}
}

func TestAFewBoastsDoNotLowerTheLevel(t *testing.T) {
	const boast = 1e15
	relays := holding(200, func(int) float64 { return 10 }).Relays()
	for i := range 6 {
		relays[i].Capacity, relays[i].Free, relays[i].Uplink = boast, boast, 1e10
	}
	if found := secondCopies(t, roster.New(relays), false, func(r roster.Relay) bool { return r.Capacity == boast }); found != 70 {
		t.Errorf("%d of 70 lots find an honest holder", found)
	}
}

// A volunteer takes one copy of a lot, however many relays it runs. So its room is no room for the other copies.
func TestOneVolunteersManyEmptyRelaysDoNotLowerTheLevel(t *testing.T) {
	const empty = 100
	for _, others := range []int{3, 70, 300} {
		relays := holding(others+empty, func(int) float64 { return 8 }).Relays()
		for i := range empty {
			relays[i].Volunteer, relays[i].RankKey, relays[i].Free = "farm", roster.NameRankKey("farm"), relays[i].Capacity
		}
		if found := secondCopies(t, roster.New(relays), false, func(r roster.Relay) bool { return r.Volunteer == "farm" }); found != 70 {
			t.Errorf("%d of 70 lots find a holder among the %d other volunteers", found, others)
		}
	}
}

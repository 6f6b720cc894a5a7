package admission_test

import (
	"fmt"
	"testing"

	"baton/internal/core/admission"
	"baton/internal/core/network"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
)

// Where some volunteers run ten relays, a boast was believed for ten relays' worth.
func TestOneRelayIsBelievedForOneRelay(t *testing.T) {
	limit := func(boasters int) int64 {
		relays := make([]roster.Relay, 2000)
		for i := range relays {
			r := &relays[i]
			r.ID[0], r.ID[1], r.Volunteer, r.Capacity, r.Uplink = byte(i>>8), byte(i), fmt.Sprint(i), 1e12, 1e10
			if i < boasters {
				r.Capacity = 1e15
			} else if i >= 1500 {
				r.Volunteer = fmt.Sprint("group", i/10)
			}
		}
		return admission.Measure(roster.New(relays), 3, 1<<28, placement.MeanLife).Limit
	}
	if honest, boasted := limit(0), limit(20); honest == 0 || boasted > honest+honest/100 {
		t.Errorf("twenty boasts raise the limit from %d to %d", honest, boasted)
	}
}

func TestRelaysWithHoursAddOnlyWhatTheLeanestHourHas(t *testing.T) {
	const nights, days roster.HourSet = 0xfff, 0xfff000
	limit := func(aways ...roster.HourSet) int64 {
		relays := make([]roster.Relay, 10*len(aways))
		for i := range relays {
			r := &relays[i]
			r.ID[0], r.Volunteer, r.Capacity, r.Uplink, r.Away = byte(i), fmt.Sprint(i), 1e12, 1e10, aways[i/10]
		}
		return admission.Measure(roster.New(relays), 3, 1<<28, placement.MeanLife).Limit
	}
	if limit(0) == 0 || limit(0, days, days) != limit(0) || limit(0, days, days, nights) != limit(0, 0) {
		t.Errorf("limits of %d, %d and %d", limit(0), limit(0, days, days), limit(0, days, days, nights))
	}
}

func TestManyVolunteersMayBeFilledFurther(t *testing.T) {
	for volunteers, want := range map[int]int64{50: 90, 400: 90, 1000: 91, 2500: 93, 20000: 94} {
		relays := make([]roster.Relay, volunteers+1)
		for i := range relays {
			r := &relays[i]
			r.ID[0], r.ID[1], r.Volunteer, r.Capacity, r.Uplink = byte(i>>8), byte(i), fmt.Sprint(i), 3e12, 1e10
		}
		limit := admission.Measure(roster.New(relays), 3, 1<<28, placement.MeanLife).Limit
		if got := 100 * limit / 3e12 / int64(volunteers); got != want {
			t.Errorf("%d%% of the space of %d volunteers may be promised, want %d%%", got, volunteers, want)
		}
	}
}

func TestTheReachableRelaysUplinksBoundTheLimit(t *testing.T) {
	const uplink, repaired = 12_500_000, 300e9 // a third of that uplink moves so much in 20 hours
	for _, c := range []struct {
		name            string
		disk            int64
		reachable, away int   // of 101 relays; those with hours are among the reachable ones
		boast           int64 // times the uplink, by one reachable relay
		want            int64 // before the tenth that is kept free
	}{
		// Half of the uplinks if churn doubles, less the margin for chance, which takes the place of that tenth.
		{"all reachable", 2e12, 101, 0, 1, (101 - 2*10 - 3) * repaired * 0.75 / 0.9},
		{"a few outbound-only", 2e12, 85, 0, 1, (101 - 2*10 - 3) * repaired * 0.75 / 0.9},
		{"half outbound-only", 1e12, 50, 0, 1, 50 * repaired * 1.25},
		{"most outbound-only", 1e12, 10, 0, 1, 10 * repaired * 1.25},
		{"a boast", 1e12, 10, 0, 1000, 10 * repaired * 1.25},
		{"reachable relays with hours", 1e12, 50, 20, 1, 30 * repaired * 1.25},
		{"small disks", 3e9, 3, 0, 1, 100 * 3e9},
	} {
		relays := make([]roster.Relay, 101)
		for i := range relays {
			r := &relays[i]
			r.ID[0], r.Volunteer, r.Capacity, r.Uplink = byte(i), fmt.Sprint(i), c.disk, uplink
			if i >= c.reachable {
				r.SetReach(roster.Reach{Middles: [roster.MiddleCount]string{"192.0.2.1:1"}})
			} else if i < c.away {
				r.Away = 0xfff
			}
		}
		relays[0].Uplink *= c.boast
		if got, want := admission.Measure(roster.New(relays), 3, 1<<28, placement.MeanLife).Limit, c.want/10*9; got != want {
			t.Errorf("%s: the limit is %d, want %d", c.name, got, want)
		}
	}
}

// The hour in which most space is away need not be the worst.
func TestEveryHourNeedsItsVolunteersAndOpenPorts(t *testing.T) {
	const nights, days roster.HourSet = 0xff000f, 0xff0
	measure := func(others ...roster.Relay) admission.Capacity {
		relays := append([]roster.Relay{{Away: nights}, {Away: nights}, {Away: nights}}, others...)
		for i := range relays {
			r := &relays[i]
			r.ID[0], r.Volunteer, r.Capacity, r.Uplink = byte(i), fmt.Sprint(i), max(r.Capacity, 1e9), 1e10
		}
		return admission.Measure(roster.New(relays), 3, 1<<20, placement.MeanLife)
	}
	open, shut := roster.Relay{Away: days, Capacity: 1e10}, roster.Relay{Away: days, Addr: network.Via("192.0.2.1:7440")}
	for name, c := range map[string]admission.Capacity{"one volunteer": measure(open), "one open port": measure(open, shut, shut)} {
		if c.Limit != 0 || !nights.Has(c.Hour) {
			t.Errorf("with %s at night: %+v", name, c)
		}
	}
	if c := measure(open, open, open); c.Limit == 0 {
		t.Errorf("with three volunteers at night: %+v", c)
	}
}

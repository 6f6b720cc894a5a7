package custody_test

import (
	"fmt"
	"testing"

	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/geometry"
	"baton/internal/core/identity"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
)

func TestOnlyEvidenceMakesADeliveryLost(t *testing.T) {
	g, err := geometry.Plan(1<<10, 1<<30)
	if err != nil {
		t.Fatal(err)
	}
	var lots []int
	for lot := range g.Lots() {
		lots = append(lots, lot)
	}
	all := delivery.Lots(lots...)
	for _, c := range []struct {
		name                  string
		relays, shown, unsure int
		said                  delivery.LotSet // to be held by each that is unsure
		unsettled             bool
		want                  placement.Verdict
	}{
		{name: "all show their copies", relays: 3, shown: 3, want: placement.Safe},
		{name: "a silent holder is no copy", relays: 3, shown: 2, unsure: 1, said: all, want: placement.Short},
		{name: "all are silent", relays: 3, unsure: 3, said: all, want: custody.Unknown},
		{name: "all answer that they hold nothing", relays: 3, want: placement.Lost},
		{name: "all have left the roster", want: placement.Lost},
		{name: "the record nodes have yet to hear from them", unsettled: true, want: custody.Unknown},
		{name: "repair may have moved it to a silent relay", relays: 6, unsure: 1, want: custody.Unknown},
		{name: "its holder is silent in a large network", relays: 2000, unsure: 1, said: all, want: custody.Unknown},
		{name: "an earlier roster may have put it on any silent relay", relays: 2000, unsure: 1, want: custody.Unknown},
		{name: "silence explains the danger", relays: 3, shown: 1, unsure: 2, said: all, want: custody.Unknown},
		{name: "the silent one is no holder", relays: 4, shown: 1, unsure: 1, want: placement.Endangered},
	} {
		relays, evidence := make([]roster.Relay, c.relays), custody.Evidence{Unsure: map[identity.ID]delivery.LotSet{}, Unsettled: c.unsettled}
		for i := range relays {
			id := identity.ID{byte(i), byte(i >> 8), 1}
			relays[i] = roster.Relay{ID: id, Volunteer: fmt.Sprint(i), Addr: "relay:1"}
			copy(relays[i].RankKey[:], id[:])
			if i < c.shown {
				evidence.Shown = append(evidence.Shown, placement.Holding{Relay: relays[i], Lots: all, Placed: all})
			} else if i < c.shown+c.unsure {
				evidence.Unsure[id] = c.said
			}
		}
		found := custody.Judge(placement.NewCounter(placement.Terms{Geometry: g, Copies: 3}, roster.New(relays)), evidence)
		if found.Verdict != c.want || (found.Health.Lost > 0) != (c.want == placement.Lost) {
			t.Errorf("%s: %s with %d lost lots, want %s", c.name, found.Verdict, found.Health.Lost, c.want)
		}
	}
}

func TestASilentOpenPortDoesNotCount(t *testing.T) {
	g, err := geometry.Plan(1<<10, 1<<20)
	if err != nil {
		t.Fatal(err)
	}
	var lots []int
	for lot := range g.Lots() {
		lots = append(lots, lot)
	}
	relays, evidence := make([]roster.Relay, 4), custody.Evidence{}
	for i := range relays {
		relays[i] = roster.Relay{ID: identity.ID{byte(i)}, Volunteer: fmt.Sprint(i), Addr: "relay:1"}
	}
	relays[2].SetReach(roster.Reach{Middles: [roster.MiddleCount]string{"192.0.2.1:1"}})
	for _, relay := range relays[:3] {
		evidence.Shown = append(evidence.Shown, placement.Holding{Relay: relay, Lots: delivery.Lots(lots...), Placed: delivery.Lots(lots...)})
	}
	counter := placement.NewCounter(placement.Terms{Geometry: g, Copies: 3}, roster.New(relays))
	heard := custody.Judge(counter, evidence).Verdict
	evidence.Unsure = map[identity.ID]delivery.LotSet{relays[3].ID: {}}
	if silent := custody.Judge(counter, evidence).Verdict; heard != placement.Safe || silent != placement.Short {
		t.Errorf("it is %s with the third open port heard, and %s with that one silent", heard, silent)
	}
}

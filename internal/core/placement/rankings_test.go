package placement_test

import (
	"slices"
	"testing"

	"baton/internal/core/delivery"
	"baton/internal/core/geometry"
	"baton/internal/core/identity"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
)

func byColumn(g geometry.Geometry, rankings int) placement.Terms {
	t := terms(g, 3)
	t.Format, t.Rankings = delivery.Format3, rankings
	return t
}

// The rule is part of the format, so a lot's window must never change.
func TestStripesUseAColumnsRankingsInTurn(t *testing.T) {
	g, r := plan(t, 50e9), network(500, nil)
	own := placement.NewCounter(terms(g, 3), r)
	for rankings := 1; rankings <= 3; rankings++ {
		shared := placement.NewCounter(byColumn(g, rankings), r)
		for lot := range g.Lots() {
			if first := g.Lot(g.Stripe(lot)%rankings, g.Column(lot)); !slices.Equal(window(shared, lot), window(own, first)) {
				t.Fatalf("with %d rankings, lot %d does not have the window of lot %d", rankings, lot, first)
			}
		}
	}
}

func TestEveryLotOfARankingFallsWithIt(t *testing.T) {
	g := plan(t, 5e9)
	following, counted, fell := placement.NewCounter(byColumn(g, 2), shifted(100, 0)), map[int][]roster.Relay{}, 0
	for step := range 10 {
		r := shifted(100+step*7%40, 3*step)
		fallen, fresh := following.SetRoster(r), placement.NewCounter(byColumn(g, 2), r)
		for lot := range g.Lots() {
			if slices.ContainsFunc(counted[lot], func(old roster.Relay) bool { return fresh.Stray(lot, &old, delivery.LotSet{}) }) {
				if fell++; !slices.Contains(fallen, lot) {
					t.Fatalf("a holder of lot %d has left its window unnoticed", lot)
				}
			}
			counted[lot] = slices.DeleteFunc(slices.Clone(r.Relays()), func(relay roster.Relay) bool { return following.Stray(lot, &relay, delivery.LotSet{}) })
			if !slices.Equal(counted[lot], window(fresh, lot)) {
				t.Fatalf("other relays count for lot %d than its window has", lot)
			}
		}
	}
	if g.Stripes() <= 2 || fell == 0 {
		t.Fatalf("%d lots of %d stripes fell", fell, g.Stripes())
	}
}

func TestAnOldRelayIsInNoWindowOfFormat3(t *testing.T) {
	g := plan(t, 1e9)
	mixed := network(90, func(i int, r *roster.Relay) {
		if i >= 60 {
			r.OnlyUpTo = delivery.Format2
		}
	})
	for want, of := range map[*roster.Roster]placement.Terms{network(60, nil): byColumn(g, 1), mixed: terms(g, 3)} {
		got := placement.NewCounter(of, mixed)
		of.Format = delivery.Format2 // which leaves nobody out
		alone := placement.NewCounter(of, want)
		for lot := range g.Lots() {
			if !slices.Equal(window(got, lot), window(alone, lot)) || got.Share != alone.Share {
				t.Fatalf("lot %d of format %d has the wrong window or share", lot, got.Format)
			}
		}
	}
}

// holdersAfterRepair returns the holders of a delivery whose every copy repair has placed, and the most lots that one has of a stripe.
func holdersAfterRepair(t *testing.T, of placement.Terms, r *roster.Roster, prefers bool) (holders, crowded int) {
	g, present := of.Geometry, map[identity.ID]bool{}
	config := placement.Config{Geometry: g, Copies: of.Copies, Counter: placement.NewCounter(of, r)}
	config.Present = func(id identity.ID) bool { return prefers && present[id] }
	p := placement.New(config, r, seeded(1))
	for stripe := range g.Stripes() {
		lots := map[identity.ID]int{}
		for i := range g.Width() * of.Copies {
			relay, err := p.Pick(g.Lot(stripe, i%g.Width()))
			if err != nil {
				t.Fatal(err)
			}
			present[relay.ID], lots[relay.ID] = true, lots[relay.ID]+1
			crowded = max(crowded, lots[relay.ID])
		}
	}
	return len(present), crowded
}

func TestRepairKeepsToFewHolders(t *testing.T) {
	g, r := plan(t, 50e9), network(4000, nil)
	for rankings := 1; rankings <= 3; rankings++ {
		if holders, _ := holdersAfterRepair(t, byColumn(g, rankings), r, false); holders > rankings*g.Width()*placement.Window/2 {
			t.Errorf("%d rankings lead to %d holders", rankings, holders)
		}
	}
	scattered, most := holdersAfterRepair(t, terms(g, 3), r, false)
	if holders, crowded := holdersAfterRepair(t, terms(g, 3), r, true); holders > scattered*2/3 || crowded > most {
		t.Errorf("present holders take %d holders to %d, and the most lots of a stripe from %d to %d", scattered, holders, most, crowded)
	}
}

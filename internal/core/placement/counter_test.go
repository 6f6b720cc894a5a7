package placement_test

import (
	"fmt"
	"slices"
	"testing"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/geometry"
	"baton/internal/core/identity"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
)

func terms(g geometry.Geometry, copies int) placement.Terms {
	return placement.Terms{Delivery: delivery.ID(digest.Sum("a delivery")), Geometry: g, Copies: copies}
}

// shifted returns n volunteers, of which the first few have been replaced.
func shifted(n, replaced int) *roster.Roster {
	return network(n, func(i int, r *roster.Relay) {
		if i < replaced {
			r.Volunteer = fmt.Sprint("new", i)
		}
	})
}

func window(c *placement.Counter, lot int) (relays []roster.Relay) {
	for relay := range c.Candidates(lot) {
		relays = append(relays, *relay)
	}
	return roster.New(relays).Relays()
}

func TestExactlyTheWindowCountsAsTheRosterChanges(t *testing.T) {
	g := plan(t, 1e9)
	following := placement.NewCounter(terms(g, 3), shifted(100, 0))
	counted := map[int][]roster.Relay{}
	for step := range 30 {
		r := shifted(100+step*7%40, 3*step)
		fallen, fresh := following.SetRoster(r), placement.NewCounter(terms(g, 3), r)
		for lot := range g.Lots() {
			for _, old := range counted[lot] {
				if fresh.Stray(lot, &old, delivery.LotSet{}) && !slices.Contains(fallen, lot) {
					t.Fatalf("a holder of lot %d has left its window unnoticed", lot)
				}
			}
			counted[lot] = slices.DeleteFunc(slices.Clone(r.Relays()), func(relay roster.Relay) bool { return following.Stray(lot, &relay, delivery.LotSet{}) })
			if want := window(fresh, lot); len(want) != placement.Window || !slices.Equal(counted[lot], want) {
				t.Fatalf("%d relays count for lot %d, and its window has %d", len(counted[lot]), lot, len(want))
			}
		}
	}
}

func TestWindowsAreEvenAndUnrelated(t *testing.T) {
	g, r := plan(t, 6e12), network(200, nil)
	c, lots, pairs := placement.NewCounter(terms(g, 3), r), map[string]int{}, map[[2]string]int{}
	for lot := range g.Lots() {
		relays := window(c, lot)
		for i, a := range relays {
			lots[a.Volunteer]++
			for _, b := range relays[:i] {
				pairs[[2]string{a.Volunteer, b.Volunteer}]++
			}
		}
	}
	even := g.Lots() * placement.Window / 200
	for volunteer, n := range lots {
		if n < even*9/10 || n > even*11/10 {
			t.Fatalf("%s counts for %d lots, and the mean is %d", volunteer, n, even)
		}
	}
	for pair, n := range pairs {
		if mean := even * (placement.Window - 1) / 199; n > mean*3/2 {
			t.Fatalf("%v share %d windows, and the mean is %d", pair, n, mean)
		}
	}
}

func TestMoreRelaysGiveAVolunteerNoMorePlaces(t *testing.T) {
	g := plan(t, 1e9)
	one := placement.NewCounter(terms(g, 3), network(100, nil))
	many := placement.NewCounter(terms(g, 3), network(400, func(i int, r *roster.Relay) {
		if i >= 100 {
			r.Volunteer = "v0"
		}
	}))
	for lot := range g.Lots() {
		names := volunteers([][]roster.Relay{window(one, lot), window(many, lot)})
		slices.Sort(names[0])
		if slices.Sort(names[1]); !slices.Equal(names[0], slices.Compact(names[1])) {
			t.Fatalf("lot %d has other candidates", lot)
		}
	}
}

func TestVerdicts(t *testing.T) {
	g, r := plan(t, 1e9), network(300, nil)
	var all []int
	for lot := range g.Lots() {
		all = append(all, lot)
	}
	holding := func(i int, placed bool, lots []int) placement.Holding {
		h := placement.Holding{Relay: r.Relays()[i], Lots: delivery.Lots(lots...)}
		if placed {
			h.Placed = h.Lots
		}
		return h
	}
	a, b, c, leaving := holding(0, true, all), holding(1, true, all), holding(2, true, all), holding(3, true, all)
	leaving.Relay.Draining = true
	for name, test := range map[string]struct {
		copies   int
		holdings []placement.Holding
		want     placement.Verdict
	}{
		"all copies":               {3, []placement.Holding{a, b, c}, placement.Safe},
		"two":                      {3, []placement.Holding{a, b}, placement.Short},
		"one and two strays":       {3, []placement.Holding{a, holding(1, false, all), holding(2, false, all)}, placement.Endangered},
		"one of one":               {1, []placement.Holding{a}, placement.Safe},
		"one of one, draining":     {1, []placement.Holding{leaving}, placement.Short},
		"as many gone as parity":   {1, []placement.Holding{holding(0, true, all[g.Parity:])}, placement.Endangered},
		"one more gone than that":  {1, []placement.Holding{holding(0, true, all[g.Parity+1:])}, placement.Lost},
		"strays are still sources": {3, []placement.Holding{holding(0, false, all)}, placement.Endangered},
	} {
		counter := placement.NewCounter(terms(g, test.copies), r)
		counter.Share = g.Width()
		if got := placement.Judge(g, test.copies, counter.Count(test.holdings)).Verdict(); got != test.want {
			t.Errorf("%s: %s, want %s", name, got, test.want)
		}
	}
}

func TestRepairPicksAmongTheFirstEightAndPrefersHolders(t *testing.T) {
	g, r := plan(t, 5e9), network(2000, nil)
	c := placement.NewCounter(terms(g, 3), r)
	for lot := range g.Lots() {
		byPlace := make([]identity.ID, placement.Window)
		for relay, place := range c.Candidates(lot) {
			byPlace[place] = relay.ID
		}
		cfg := placement.Config{Geometry: g, Copies: 3, Counter: c, Holds: func(id identity.ID) bool { return id == byPlace[5] }}
		p := placement.New(cfg, r, seeded(1))
		for n := range placement.Window + 1 {
			pick, err := p.Pick(lot)
			if place := slices.Index(byPlace, pick.ID); n == 0 && place != 5 || (n < 8) != (place >= 0 && place < 8) || (err != nil) != (n == placement.Window) {
				t.Fatalf("pick %d for lot %d has place %d: %v", n, lot, place, err)
			}
		}
	}
}

func TestASenderGivesNobodyMoreThanItsShare(t *testing.T) {
	g, r := plan(t, 1e9), network(2000, nil)
	p := uploader(g, 3, r, 1)
	for _, relay := range r.Relays()[4:] { // all but four refuse
		p.Exclude(relay.ID)
	}
	holders, _ := placeAll(p, g, 3)
	for id, lots := range loads(holders) {
		if lots > g.Parity {
			t.Fatalf("%s has %d lots of a stripe", id.Short(), lots)
		}
	}
}

func TestBoastsWinFewPlacements(t *testing.T) {
	r := network(2000, func(i int, r *roster.Relay) {
		if r.Uplink /= 10; i < 20 {
			r.Volunteer, r.Capacity, r.Free, r.Uplink = "liar"+r.Volunteer, 1e15, 1e15, 1e11
		}
	})
	g, holders := mustPlace(t, 500e9, r)
	won := 0
	for _, h := range slices.Concat(holders...) {
		if h.Capacity == 1e15 {
			won++
		}
	}
	if t.Logf("1%% of the volunteers got %d of %d copies", won, 3*g.Lots()); won > 3*g.Lots()/10 {
		t.Fail()
	}
}

// repaired returns three of the first eight for each lot.
func repaired(c *placement.Counter) [][]*roster.Relay {
	holders := make([][]*roster.Relay, c.Geometry.Lots())
	for lot := range holders {
		for relay, place := range c.Candidates(lot) {
			if place%3 == 1 && place < 8 {
				holders[lot] = append(holders[lot], relay)
			}
		}
	}
	return holders
}

// BenchmarkRanking is one keeper's work for 6 TB whose copies were all made by repair.
func BenchmarkRanking(b *testing.B) {
	g := plan(b, 6e12)
	for _, n := range []int{2000, 20000} {
		rosters := []*roster.Roster{shifted(n, 0), shifted(n, 1)}
		c := placement.NewCounter(terms(g, 3), rosters[0])
		holders := repaired(c)
		check := func(c *placement.Counter, lot int) {
			for _, relay := range holders[lot] {
				c.Stray(lot, relay, delivery.LotSet{})
			}
		}
		b.Run(fmt.Sprint("first count/", n), func(b *testing.B) {
			for b.Loop() {
				c = placement.NewCounter(terms(g, 3), rosters[0])
				for lot := range holders {
					check(c, lot)
				}
			}
		})
		b.Run(fmt.Sprint("one volunteer replaced/", n), func(b *testing.B) {
			for i := 1; b.Loop(); i++ {
				for _, lot := range c.SetRoster(rosters[i%2]) {
					check(c, lot)
				}
			}
		})
		b.Run(fmt.Sprint("pick/", n), func(b *testing.B) {
			c.SetRoster(rosters[0])
			for i, rng := 0, seeded(1); b.Loop(); i++ {
				if _, err := placement.New(placement.Config{Geometry: g, Copies: 3, Counter: c}, rosters[0], rng).Pick(i % g.Lots()); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

// Repair prefers the first half of a window, so the order matters as well as who is in it.
func TestCandidatesComeBestFirst(t *testing.T) {
	g, r := plan(t, 1e9), shifted(100, 0)
	ranked := func(r *roster.Roster, lot int) (ids []identity.ID) {
		for relay, place := range placement.NewCounter(terms(g, 3), r).Candidates(lot) {
			if place != len(ids) || slices.Contains(ids, relay.ID) {
				t.Fatalf("candidate %d of lot %d has place %d, or comes twice", len(ids), lot, place)
			}
			ids = append(ids, relay.ID)
		}
		return ids
	}
	for lot := range g.Lots() {
		window := ranked(r, lot)
		// Among the others alone, the last candidate is the best.
		rest := roster.New(slices.DeleteFunc(slices.Clone(r.Relays()), func(relay roster.Relay) bool {
			return slices.Contains(window[:placement.Window-1], relay.ID)
		}))
		if ranked(rest, lot)[0] != window[placement.Window-1] {
			t.Fatalf("the candidates of lot %d are not in the order of their ranks", lot)
		}
	}
}

package placement_test

import (
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"baton/internal/core/delivery"
	"baton/internal/core/geometry"
	"baton/internal/core/identity"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
)

// uneven returns a network with room to spare, whose disks and lines differ a hundredfold. The better relays tend to be in
// one region, and to rest at night. Some volunteers run several relays.
func uneven(rng *rand.Rand) *roster.Roster {
	relays := int(4 * math.Pow(500, rng.Float64()))
	regions, better, hours, several := 2+rng.IntN(3), 0.1+0.4*rng.Float64(), rng.IntN(2) == 0, rng.IntN(3) == 0
	return network(relays, func(i int, r *roster.Relay) {
		r.Region, r.Capacity, r.Uplink = fmt.Sprint(1+i%(regions-1)), 1e11+rng.Int64N(2e11), 1.25e6+rng.Int64N(2.5e6)
		if float64(i) < better*float64(relays) {
			r.Region, r.Capacity, r.Uplink = "0", r.Capacity<<rng.IntN(8), r.Uplink<<rng.IntN(8)
			if hours {
				r.Away = ^daytime & 0xffffff
			}
		}
		if r.Free = r.Capacity; several && i%4 == 3 && i > 8 {
			r.Volunteer = fmt.Sprint("v", i-1)
		}
	})
}

// deal places a package in rounds, as an upload does.
func deal(t *testing.T, g geometry.Geometry, copies int, r *roster.Roster, rng *rand.Rand) (holders [][]roster.Relay) {
	t.Helper()
	p := placement.New(placement.ForUpload(g, copies, 1, r), r, rng)
	holders = make([][]roster.Relay, g.Lots())
	for i := range copies * g.Lots() {
		stripe, column := i/(copies*g.Width()), i%g.Width()
		relay, err := p.Pick(g.Lot(stripe, column))
		if err != nil {
			t.Fatal(err)
		}
		holders[g.Lot(stripe, column)] = append(holders[g.Lot(stripe, column)], relay)
	}
	return holders
}

func holdingsOf(holders [][]roster.Relay) (holdings []placement.Holding) {
	at := map[identity.ID]int{}
	for lot, relays := range holders {
		for _, r := range relays {
			if _, known := at[r.ID]; !known {
				at[r.ID], holdings = len(holdings), append(holdings, placement.Holding{Relay: r})
			}
			holdings[at[r.ID]].Lots = holdings[at[r.ID]].Lots.Union(delivery.Lots(lot))
		}
	}
	return holdings
}

// mostTaken returns the most lots of one stripe that have only such holders.
func mostTaken(g geometry.Geometry, holders [][]roster.Relay, such func(roster.Relay) bool) (most int) {
	for stripe := range slices.Chunk(holders, g.Width()) {
		taken := slices.DeleteFunc(slices.Clone(stripe), func(relays []roster.Relay) bool {
			return slices.ContainsFunc(relays, func(r roster.Relay) bool { return !such(r) })
		})
		most = max(most, len(taken))
	}
	return most
}

func TestAnUploadBearsEveryPromisedLossOnUnevenNetworks(t *testing.T) {
	for seed := range uint64(150) {
		rng := seeded(seed)
		r, copies := uneven(rng), 2+min(rng.IntN(4), 1)
		if relays := r.Relays(); seed%5 == 0 && len(relays) > 16 { // a restricted delivery
			r = r.Within(roster.Filter{Regions: []string{"0", "1"}})
		}
		g, err := geometry.PlanAmong(len(r.Volunteers().Keys), 100, []int64{1e5, 3e6, 4e7, 3e9}[rng.IntN(4)])
		if err != nil {
			t.Fatal(err)
		}
		holders, v := deal(t, g, copies, r, rng), r.Volunteers()
		where := fmt.Sprintf("seed %d, %d+%d in %d copies among %v", seed, g.Data, g.Parity, copies, v.InRegion)
		for region, relays := range v.InRegion {
			if taken := mostTaken(g, holders, func(r roster.Relay) bool { return r.Region == region }); 2*relays <= v.Counting && taken > 0 {
				t.Errorf("%s: region %s has all copies of %d lots", where, region, taken)
			}
		}
		if taken := mostTaken(g, holders, func(r roster.Relay) bool { return r.Away != 0 }); taken > 0 {
			t.Errorf("%s: %d lots have no holder for the night", where, taken)
		}
		if text := placement.NewCounter(terms(g, copies), r).Unborne(holdingsOf(holders)).Text(); text != "" {
			t.Errorf("%s: it %s", where, text)
		}
	}
}

// The test counts for itself, over every third of the relays.
func TestNoThirdOfAFewUnequalRelaysTakesASmallPackage(t *testing.T) {
	for _, relays := range []int{9, 12, 15} {
		for seed := range uint64(5) {
			r := network(relays, func(i int, r *roster.Relay) {
				if i%3 != 0 {
					r.Capacity, r.Free, r.Uplink = 6e10, 6e10, r.Uplink/5
				}
			})
			g := plan(t, 3e6)
			holders, place := deal(t, g, 3, r, seeded(seed)), map[identity.ID]int{}
			for i, relay := range r.Relays() {
				place[relay.ID] = i
			}
			for gone := range uint(1) << relays {
				if bits.OnesCount(gone) == relays/3 && mostTaken(g, holders, func(r roster.Relay) bool { return gone>>place[r.ID]&1 == 1 }) > g.Parity {
					t.Fatalf("seed %d: %d of %d relays take the package with them", seed, relays/3, relays)
				}
			}
		}
	}
}

func TestThreeShiftsCoverEveryHourOfEveryLot(t *testing.T) {
	r := network(30, func(i int, r *roster.Relay) {
		if r.Away = 0xffffff &^ (0xff << (i % 3 * 8)); i%3 != 0 {
			r.Uplink /= 20
		}
	})
	for lot, relays := range deal(t, plan(t, 4e7), 3, r, seeded(1)) {
		if away := relays[0].Away & relays[1].Away & relays[2].Away; away != 0 {
			t.Fatalf("all holders of lot %d rest in the hours %b", lot, away)
		}
	}
}

func TestWhatTheOtherRelaysHaveNoRoomForIsNamed(t *testing.T) {
	for name, c := range map[string]struct {
		edit func(i int, r *roster.Relay)
		want placement.Unborne
	}{
		"all have room":    {func(int, *roster.Relay) {}, placement.Unborne{}},
		"the rest is full": {func(i int, r *roster.Relay) { r.Free *= int64(i % 2) }, placement.Unborne{Regions: []string{"1"}}},
		"one volunteer runs the rest": {func(i int, r *roster.Relay) {
			if i%2 == 0 {
				r.Volunteer = "large"
			}
		}, placement.Unborne{Regions: []string{"1"}}},
		"the region is most of the network": {func(i int, r *roster.Relay) {
			if i > 1 {
				r.Region = "1"
			}
		}, placement.Unborne{}},
		"four have room": {func(i int, r *roster.Relay) {
			if i >= 4 {
				r.Free = 0
			}
		}, placement.Unborne{Part: "a third"}},
	} {
		r := network(24, func(i int, r *roster.Relay) {
			r.Region = fmt.Sprint(i % 2)
			c.edit(i, r)
		})
		if got := placement.UnborneOn(plan(t, 3e6), r); !slices.Equal(got.Regions, c.want.Regions) || c.want.Regions == nil && got.Part != c.want.Part {
			t.Errorf("%s: %+v", name, got)
		}
	}
}

func TestASpareKeepsToTheConditionThatALateHolderMet(t *testing.T) {
	r := network(24, func(i int, r *roster.Relay) {
		if r.Region = fmt.Sprint(i % 2); i%2 == 1 {
			r.Uplink /= 50
		}
	})
	g := plan(t, 4e7)
	fast, slow := r.Within(roster.Filter{Regions: []string{"0"}}).Relays(), r.Within(roster.Filter{Regions: []string{"1"}}).Relays()
	cfg := placement.ForUpload(g, 3, 1, r)
	cfg.Behind = func(id identity.ID) bool { relay, _ := r.Get(id); return relay.Region == "1" }
	p := placement.New(cfg, r, seeded(1))
	for _, relay := range []roster.Relay{fast[0], fast[1], slow[0]} {
		p.Note(0, relay)
	}
	late, regions := []identity.ID{slow[0].ID}, ""
	for range 6 {
		spare, err := p.PickBeside(0, late)
		if err != nil {
			t.Fatal(err)
		}
		late, regions = append(late, spare.ID), regions+spare.Region
	}
	if regions != "111100" { // in the end any relay will do
		t.Errorf("the spares are in the regions %s", regions)
	}
}

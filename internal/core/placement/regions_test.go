package placement_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"baton/internal/core/placement"
	"baton/internal/core/roster"
)

// Half of the relays are in one region, and they are the fast ones, which repair prefers.
func TestRepairsLastCopyLeavesTheRegionWhereverTheWindowAllows(t *testing.T) {
	for seed, relays := range []int{9, 40, 500} {
		r := network(relays, func(i int, r *roster.Relay) {
			if r.Region = fmt.Sprint(i % 2); i%2 == 1 {
				r.Uplink /= 10
			}
			if i%10 == 1 {
				r.Free = 0
			}
		})
		g := plan(t, 1e11)
		counter := placement.NewCounter(terms(g, 3), r)
		inside := r.Within(roster.Filter{Regions: []string{"0"}}).Relays()
		for lot := range g.Lots() {
			p := placement.New(placement.Config{Geometry: g, Copies: 3, Counter: counter, Urgent: func() bool { return false }}, r, seeded(uint64(seed)))
			p.Note(lot, inside[lot%len(inside)])
			p.Note(lot, inside[(lot+1)%len(inside)])
			picked, err := p.Pick(lot)
			if err != nil {
				t.Fatal(err)
			}
			for relay := range counter.Candidates(lot) {
				if picked.Region == "0" && relay.Region != "0" && relay.Free > 0 {
					t.Fatalf("among %d relays, lot %d has three copies in one region, with room in another", relays, lot)
				}
			}
		}
	}
}

func TestARegionOfItsOwnWinsARelayNoLotBeyondItsRoom(t *testing.T) {
	r := network(100, func(i int, r *roster.Relay) {
		if i%10 == 0 { // it has disk left, but its uplink can keep no more repaired
			r.Region, r.Uplink, r.Free = "small", 1e6, r.Capacity/2
		}
	})
	g := plan(t, 1e11)
	inside := r.Within(roster.Filter{Regions: []string{""}}).Relays()
	p := placement.New(placement.Config{Geometry: g, Copies: 2, Counter: placement.NewCounter(terms(g, 2), r)}, r, seeded(1))
	for lot := range g.Lots() {
		p.Note(lot, inside[lot%len(inside)])
		if picked, err := p.Pick(lot); err != nil || picked.Region == "small" {
			t.Fatalf("lot %d goes to the region %q: %v", lot, picked.Region, err)
		}
	}
}

// claimed returns a network whose relays are dealt over regions in the given hundredths. The rest each claim a region
// of their own.
func claimed(relays int, hundredths []int) *roster.Roster {
	return network(relays, func(i int, r *roster.Relay) {
		r.Region = fmt.Sprint("own ", i)
		for region, left := 0, i%100; region < len(hundredths) && left >= 0; region++ {
			if left -= hundredths[region]; left < 0 {
				r.Region = fmt.Sprint(region)
			}
		}
	})
}

func TestARegionOfItsOwnWinsARelayAtMostFourTimesItsShareOfAnUpload(t *testing.T) {
	for seed, hundredths := range [][]int{{99}, {50, 49}, {90, 9}, {74, 25}, {49, 25, 25}, {33, 33, 33}} {
		g := plan(t, 2e11)
		holders, err := placeAll(uploader(g, 3, claimed(2000, hundredths), uint64(seed)), g, 3)
		if err != nil {
			t.Fatal(err)
		}
		won := 0
		for _, relay := range slices.Concat(holders...) {
			if strings.HasPrefix(relay.Region, "own") {
				won++
			}
		}
		if all := 3 * g.Lots(); won*100 > 4*all {
			t.Errorf("beside regions of %v%%, 1%% of the relays win %d of %d copies", hundredths, won, all)
		}
	}
}

func TestAnUploadOutlastsAnyRegionWithUpToThreeQuartersOfTheRelays(t *testing.T) {
	for seed, hundredths := range [][]int{{50}, {50, 50}, {50, 25, 25}, {50, 45, 5}, {75, 25}, {75}} {
		for _, relays := range []int{100, 2000} {
			g := plan(t, 2e11)
			holders, err := placeAll(uploader(g, 3, claimed(relays, hundredths), uint64(seed)), g, 3)
			if err != nil {
				t.Fatal(err)
			}
			confined := make([]int, g.Stripes())
			for lot, h := range holders {
				if h[0].Region == h[1].Region && h[1].Region == h[2].Region {
					confined[g.Stripe(lot)]++
				}
			}
			if most := slices.Max(confined); most > g.Parity {
				t.Errorf("of %d relays in regions of %v%%, one region has all copies of %d lots of a stripe", relays, hundredths, most)
			}
		}
	}
}

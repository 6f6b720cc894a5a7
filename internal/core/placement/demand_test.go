package placement_test

import (
	"slices"
	"testing"

	"baton/internal/core/placement"
	"baton/internal/core/roster"
)

func TestAmongSlowRelaysMostLotsHaveAFastHolder(t *testing.T) {
	r := network(200, func(i int, r *roster.Relay) {
		if r.Uplink = 1e6; i%4 == 0 {
			r.Uplink = 10e6
		}
	})
	g, holders := mustPlace(t, 100e6, r)
	slow := 0
	for _, relays := range holders {
		if !slices.ContainsFunc(relays, func(r roster.Relay) bool { return r.Uplink > 1e6 }) {
			slow++
		}
	}
	if slow > g.Lots()/20 {
		t.Errorf("%d of %d lots lie only on slow relays", slow, g.Lots())
	}
}

func TestAFewBoastsDoNotMakeTheOthersSlow(t *testing.T) {
	boasts := func(uplink int64) (lots int) {
		r := network(400, func(i int, r *roster.Relay) {
			if r.Uplink = 10e6; i%50 == 0 {
				r.Uplink = uplink
			}
		})
		_, holders := mustPlace(t, 500e9, r)
		for _, relay := range slices.Concat(holders...) {
			if relay.Uplink > 10e6 {
				lots++
			}
		}
		return lots
	}
	if modest, wild := boasts(20e6), boasts(10e9); wild > modest*5/4 {
		t.Errorf("a boast of twice the usual link gets %d lots, and of a thousand times %d", modest, wild)
	}
}

func TestAPackageForACrowdLiesOnMoreRelays(t *testing.T) {
	r, g := network(1000, func(int, *roster.Relay) {}), plan(t, 3e9)
	used := func(recipients int) int {
		holders, err := placeAll(placement.New(placement.ForUpload(g, 3, recipients), r, seeded(1)), g, 3)
		if err != nil {
			t.Fatal(err)
		}
		return len(loads(holders))
	}
	if one, few, crowd := used(1), used(5), used(40); few != one || crowd < one*3/2 {
		t.Errorf("for 1, 5 and 40 recipients it lies on %d, %d and %d relays", one, few, crowd)
	}
}

// Each lot's first holder is a fast one, so its others are not, and a boast wins no more than twice an even share.
func TestFastFirstHoldersGiveABoastNoMoreLots(t *testing.T) {
	boasted, all := 0, 0
	for seed := range uint64(100) {
		rng := seeded(seed)
		r := network(2000, func(i int, r *roster.Relay) {
			if r.Uplink = 2e6; i%100 == 0 {
				r.Uplink = 10e9
			} else if rng.IntN(5) == 0 {
				r.Uplink = 20e6
			}
		})
		g := plan(t, 10e9)
		holders, err := placeAll(uploader(g, 3, r, seed), g, 3)
		if err != nil {
			t.Fatal(err)
		}
		for _, relay := range slices.Concat(holders...) {
			if all++; relay.Uplink > 20e6 {
				boasted++
			}
		}
	}
	if boasted*100 > 2*all {
		t.Errorf("one relay in a hundred boasts, and they have %d of %d copies", boasted, all)
	}
}

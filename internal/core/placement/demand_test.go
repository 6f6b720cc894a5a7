package placement_test

import (
	"slices"
	"testing"

	"baton/internal/core/placement"
	"baton/internal/core/roster"
	"baton/internal/lab/kit/long"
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
		holders, err := placeAll(placement.New(placement.ForUpload(g, 3, recipients, r), r, seeded(1)), g, 3)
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
	long.Only(t)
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

func TestThePoolFollowsTheRecipientsAndWhatTheyFetch(t *testing.T) {
	for _, c := range []struct {
		bytes            int64
		recipients, pool int
	}{{6e12, 1, 261}, {6e12, 20, 320}, {6e12, 40, 640}, {6e12, 1000, 768}, {50e9, 40, 640}, {5e9, 40, 320}} {
		if pool := placement.ForUpload(plan(t, c.bytes), 3, c.recipients, network(2000, nil)).Spread; pool != c.pool {
			t.Errorf("%d bytes for %d recipients get a pool of %d, not %d", c.bytes, c.recipients, pool, c.pool)
		}
	}
}

// One relay in fifty boasts, and they collude.
func TestAWidePoolGivesColludersNoMoreThanTheUsualOne(t *testing.T) {
	g, boasts := plan(t, 50e9), func(r roster.Relay) bool { return r.Uplink > 10e6 }
	r := network(2000, func(i int, r *roster.Relay) {
		halfOutboundOnly(i, r)
		if r.Uplink = 10e6; i/2%50 == 0 {
			r.Uplink = 10e9
		}
	})
	theirCopies := func(recipients int) (copies int) {
		for seed := range uint64(4) {
			placer := placement.New(placement.ForUpload(g, 3, recipients, r), r, seeded(seed))
			holders, err := placeAll(placer, g, 3)
			if err != nil || placer.Share() > g.Parity {
				t.Fatalf("%v; a volunteer may have %d lots of a stripe", err, placer.Share())
			}
			for stripe := range slices.Chunk(holders, g.Width()) {
				theirs := 0
				for _, relays := range stripe {
					honest := len(slices.DeleteFunc(slices.Clone(relays), boasts))
					if copies += len(relays) - honest; honest == 0 {
						theirs++
					}
				}
				if theirs > 1 {
					t.Errorf("seed %d, for %d recipients: they have every copy of %d lots of one stripe", seed, recipients, theirs)
				}
			}
		}
		t.Logf("for %d recipients they have %.1f%% of the copies", recipients, 100*float64(copies)/float64(4*3*g.Lots()))
		return copies
	}
	if usual, wide := theirCopies(1), theirCopies(1000); wide > usual*11/10 { // seeds differ by so much
		t.Errorf("they have %d copies in the widest pool, and %d in the usual one", wide, usual)
	}
}

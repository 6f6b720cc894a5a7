package placement_test

import (
	"encoding/binary"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"baton/internal/core/fault"
	"baton/internal/core/geometry"
	"baton/internal/core/identity"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
)

// The properties run on a fixed seed unless -rapid.seed gives another.
func init() { _ = flag.Set("rapid.seed", "1") }

func seeded(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0)) }

// network returns n like relays, each of its own volunteer, after edit.
func network(n int, edit func(i int, r *roster.Relay)) *roster.Roster {
	relays := make([]roster.Relay, n)
	for i := range relays {
		r := &relays[i]
		*r = roster.Relay{Volunteer: fmt.Sprint("v", i), Capacity: 1e12, Free: 1e12, Uplink: 125e6}
		binary.BigEndian.PutUint64(r.ID[:], uint64(i+1)*0x9e3779b97f4a7c15)
		if edit != nil {
			edit(i, r)
		}
		r.RankKey = roster.NameRankKey(r.Volunteer)
	}
	return roster.New(relays)
}

func plan(t interface{ Fatal(...any) }, bytes int64) geometry.Geometry {
	g, err := geometry.Plan(100, bytes)
	if err != nil {
		t.Fatal(err)
	}
	return g
}

func uploader(g geometry.Geometry, copies int, r *roster.Roster, seed uint64) *placement.Placer {
	cfg := placement.Config{Geometry: g, Copies: copies, Spread: placement.HandoffSpread(g, copies)}
	return placement.New(cfg, r, seeded(seed))
}

// placeAll returns the holders by lot, as far as it got.
func placeAll(p *placement.Placer, g geometry.Geometry, copies int) ([][]roster.Relay, error) {
	holders := make([][]roster.Relay, g.Lots())
	for i := range g.Lots() * copies {
		relay, err := p.Pick(i / copies)
		if err != nil {
			return holders, err
		}
		holders[i/copies] = append(holders[i/copies], relay)
	}
	return holders, nil
}

func mustPlace(t *testing.T, bytes int64, r *roster.Roster) (geometry.Geometry, [][]roster.Relay) {
	t.Helper()
	g := plan(t, bytes)
	holders, err := placeAll(uploader(g, 3, r, 1), g, 3)
	if err != nil {
		t.Fatal(err)
	}
	return g, holders
}

func volunteers(holders [][]roster.Relay) [][]string {
	names := make([][]string, len(holders))
	for lot, relays := range holders {
		for _, r := range relays {
			names[lot] = append(names[lot], r.Volunteer)
		}
	}
	return names
}

func loads(holders [][]roster.Relay) map[identity.ID]int {
	lots := map[identity.ID]int{}
	for _, r := range slices.Concat(holders...) {
		lots[r.ID]++
	}
	return lots
}

// ofStripe returns how many lots of lot's stripe a volunteer holds.
func ofStripe(g geometry.Geometry, holders [][]roster.Relay, lot int, volunteer string) (n int) {
	for _, r := range slices.Concat(holders[lot-g.Column(lot):][:g.Width()]...) {
		if r.Volunteer == volunteer {
			n++
		}
	}
	return n
}

func TestPicksFitAndCertifyOnAnyNetwork(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		g := plan(t, rapid.Int64Range(0, 3e9).Draw(t, "bytes"))
		copies, names := rapid.IntRange(1, 5).Draw(t, "copies"), rapid.IntRange(1, 150).Draw(t, "volunteers")
		rng := seeded(rapid.Uint64().Draw(t, "seed"))
		r := network(rapid.IntRange(1, 400).Draw(t, "relays"), func(_ int, r *roster.Relay) {
			r.Volunteer, r.Region = fmt.Sprint(rng.IntN(1+rng.IntN(names))), fmt.Sprint(rng.IntN(3))
			r.Free, r.Uplink = rng.Int64N(1+g.UploadBytes()>>rng.IntN(6)), 1e5<<rng.IntN(12)
			r.Capacity, r.Draining = 2*r.Free, rng.IntN(10) == 0
		})
		p := uploader(g, copies, r, 1)
		holders, err := placeAll(p, g, copies)

		taken := map[identity.ID]int64{}
		for lot, relays := range holders {
			for _, h := range relays {
				if taken[h.ID] += g.LotBytes(lot); taken[h.ID] > h.Free || h.Draining {
					t.Fatalf("lot %d went to %+v, which now has %d bytes", lot, h, taken[h.ID])
				}
			}
		}
		for lot, credited := range placement.Credit(g, p.Share(), volunteers(holders)) {
			if credited != len(holders[lot]) {
				t.Fatalf("lot %d has %d holders and %d count", lot, len(holders[lot]), credited)
			}
		}
		if err == nil {
			return
		}
		lot := slices.IndexFunc(holders, func(h []roster.Relay) bool { return len(h) < copies })
		for _, c := range r.Relays() {
			could := ofStripe(g, holders, lot, c.Volunteer) < placement.Share(g, copies, r) && !c.Draining && c.Free-taken[c.ID] >= g.LotBytes(lot) && !slices.Contains(volunteers(holders)[lot], c.Volunteer)
			if could || !fault.Later.Has(err) {
				t.Fatalf("gave up on lot %d with %q; candidate %+v", lot, err, c)
			}
		}
	})
}

func TestLoadIsEvenAndKeepersCreditIt(t *testing.T) {
	for _, n := range []int{3, 4, 8, 32, 100} {
		r := network(n, nil)
		g, holders := mustPlace(t, 5e9, r)
		for stripe := range slices.Chunk(holders, g.Width()) {
			lots := slices.Sorted(maps.Values(loads(stripe)))
			if len(lots) != n || lots[n-1]-lots[0] > 3 {
				t.Errorf("%d relays hold %v lots of a stripe", n, lots)
			}
		}
		if least := slices.Min(placement.Credit(g, placement.Share(g, 3, r), volunteers(holders))); least != 3 {
			t.Errorf("on %d relays a keeper counts %d copies", n, least)
		}
	}
}

func TestAQuarterOf32CanVanish(t *testing.T) {
	r, rng := network(32, nil), seeded(2)
	g, holders := mustPlace(t, 500e6, r)
	for range 20000 {
		gone := map[identity.ID]bool{}
		for _, i := range rng.Perm(32)[:8] {
			gone[r.Relays()[i].ID] = true
		}
		lost := 0
		for _, h := range holders[:g.Width()] {
			if gone[h[0].ID] && gone[h[1].ID] && gone[h[2].ID] {
				lost++
			}
		}
		if lost > g.Parity {
			t.Fatalf("%d lots of a stripe are lost", lost)
		}
	}
}

func TestLargeNetwork(t *testing.T) {
	r := network(20000, func(i int, r *roster.Relay) {
		r.Region = fmt.Sprint(i % 5)
		if i%4 == 0 {
			r.Volunteer = "large"
		}
	})
	g, holders := mustPlace(t, 200e9, r)
	if used, most := len(loads(holders)), placement.HandoffSpread(g, 3); used > most {
		t.Errorf("the upload uses %d relays, over %d", used, most)
	}
	if least := slices.Min(placement.Credit(g, g.Parity, volunteers(holders))); least != 3 {
		t.Errorf("a volunteer is over its share: %d copies count", least)
	}
	together := 0
	for _, h := range holders {
		if h[0].Region == h[1].Region || h[1].Region == h[2].Region || h[0].Region == h[2].Region {
			together++
		}
	}
	if together > g.Lots()/100 {
		t.Errorf("%d of %d lots have two copies in a region", together, g.Lots())
	}
}

func TestUploadSparesSlowRelay(t *testing.T) {
	r := network(9, func(i int, r *roster.Relay) {
		if r.Capacity, r.Free = 10e9, 10e9; i == 0 {
			r.Uplink /= 20
		}
	})
	_, holders := mustPlace(t, 5e9, r)
	lots := slices.Sorted(maps.Values(loads(holders)))
	if lots[0]*15 > lots[1] {
		t.Errorf("lots by relay are %v, with one relay 20 times slower", lots)
	}
}

func TestOnlyAnUploadTakesOfAFastRelaysReserve(t *testing.T) {
	r := network(20, func(i int, r *roster.Relay) {
		if r.Capacity, r.Free = 10e9, 6e9; i < 5 {
			r.Uplink, r.Free = 10*r.Uplink, 1.8e9
		}
	})
	onFast := func(holders [][]roster.Relay) (lots int) {
		for _, holder := range slices.Concat(holders...) {
			if holder.Free < 2e9 {
				lots++
			}
		}
		return lots
	}
	g, holders := mustPlace(t, 500e6, r)
	if lots := onFast(holders); lots < g.Lots()/2 {
		t.Errorf("an upload gave the fast relays %d copies of its %d lots", lots, g.Lots())
	}
	holders, err := placeAll(placement.New(placement.Config{Geometry: g, Copies: 3}, r, seeded(1)), g, 3)
	if lots := onFast(holders); lots > 0 || err != nil {
		t.Errorf("repair gave them %d: %v", lots, err)
	}
}

func TestRepairWeighsRoom(t *testing.T) {
	r := network(2000, func(i int, r *roster.Relay) { r.Free, r.Uplink = r.Free/int64(1+3*(i%2)), 10*r.Uplink })
	g, roomy, rng := plan(t, 1e6), 0, seeded(3)
	for range 2000 {
		if pick, _ := placement.New(placement.Config{Geometry: g, Copies: 3}, r, rng).Pick(0); pick.Free == 1e12 {
			roomy++
		}
	}
	if roomy < 1450 || roomy > 1700 {
		t.Errorf("relays with four fifths of the room got %d of 2000 lots", roomy)
	}
}

func TestExcludeDropAndNewRoster(t *testing.T) {
	g := plan(t, 1e6)
	oneLot := func(_ int, r *roster.Relay) { r.Free = g.LotBytes(0) }
	p := uploader(g, 1, network(1, oneLot), 1)
	wantPick := func(lot int, refusal string) {
		t.Helper()
		if _, err := p.Pick(lot); (err == nil) != (refusal == "") || err != nil && !strings.Contains(err.Error(), refusal) {
			t.Fatalf("Pick(%d) = %v, want %q", lot, err, refusal)
		}
	}
	id := network(1, nil).Relays()[0].ID
	wantPick(0, "")
	wantPick(0, "1 of 2 volunteers")
	p.SetRoster(network(1, oneLot)) // the relay has not reported since
	wantPick(1, "1 are full")
	p.Drop(0, id)
	p.Exclude(id)
	wantPick(1, "1 are busy")
	p.Readmit(id)
	wantPick(1, "")
	p.SetRoster(network(1, nil))
	wantPick(2, "")
}

func TestCreditFindsTheBestCount(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		// Deal out two copies a lot within the share, then add greedy claims.
		g, rng := geometry.Geometry{Data: 9, Parity: 3}, seeded(rapid.Uint64().Draw(t, "seed"))
		holders, most := make([][]string, g.Width()), map[string]int{}
		for lot := range holders {
			for _, v := range rng.Perm(6)[:2] {
				holders[lot] = append(holders[lot], fmt.Sprint(v))
				most[fmt.Sprint(v)]++
			}
		}
		share := slices.Max(slices.Collect(maps.Values(most)))
		for range rapid.IntRange(0, 60).Draw(t, "claims") {
			lot := rng.IntN(len(holders))
			holders[lot] = append(holders[lot], fmt.Sprint(rng.IntN(6)))
		}
		credit := placement.Credit(g, share, holders)
		for _, h := range holders {
			rng.Shuffle(len(h), func(i, j int) { h[i], h[j] = h[j], h[i] })
		}
		if again := placement.Credit(g, share, holders); slices.Min(credit) < 2 || !slices.Equal(credit, again) {
			t.Fatalf("credit is %v, and %v in another order", credit, again)
		}
	})
}

func TestColludersCountForNoMoreThanParity(t *testing.T) {
	g := plan(t, 100e6)
	holders := slices.Repeat([][]string{{"a", "b", "c", "c"}}, g.Width())
	total := 0
	for _, copies := range placement.Credit(g, placement.Share(g, 3, network(200, nil)), holders) {
		total += copies
	}
	if total != 3*g.Parity {
		t.Errorf("three volunteers count for %d copies, want %d", total, 3*g.Parity)
	}
}

func TestBusyFollowsTheLink(t *testing.T) {
	const lot, slow, fast = 256 << 20, 12_500_000, 125_000_000
	if placement.Busy(0, 1) || !placement.Busy(8*lot, slow) || placement.Busy(8*lot, fast) {
		t.Error("want an idle relay to take any lot, and 8 lots to fill only a slow link's queue")
	}
}

func BenchmarkPick(b *testing.B) {
	g, r := plan(b, 8e12), network(20000, func(i int, r *roster.Relay) { r.Region = fmt.Sprint(i % 5) })
	for b.Loop() {
		if _, err := placeAll(uploader(g, 3, r, 1), g, 3); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*g.Lots()*3), "ns/pick")
}

func TestSurplusYieldsOnlyWhereSpaceIsScarce(t *testing.T) {
	for name, c := range map[string]struct {
		relays int
		full   func(i int) bool
		wanted bool
	}{
		"few volunteers":       {100, func(int) bool { return false }, true},
		"a third are full":     {600, func(i int) bool { return i%3 == 0 }, false},
		"most are full":        {600, func(i int) bool { return i%3 != 0 }, true},
		"its region is full":   {600, func(i int) bool { return i%2 == 0 && i > 200 }, true},
		"the other is fuller":  {600, func(i int) bool { return i%2 == 1 && i > 200 }, false},
		"all others and a few": {600, func(i int) bool { return i%2 == 1 || i < 10 }, true},
	} {
		r := network(c.relays, func(i int, r *roster.Relay) {
			if r.Region = fmt.Sprint(i % 2); c.full(i) {
				r.Free = r.Capacity / 10
			} else if i < 20 { // a boast is one voice
				r.Capacity, r.Free = 1<<60, 1<<60
			}
		})
		if got := placement.SpaceIsWanted(r, "0"); got != c.wanted {
			t.Errorf("%s: space is wanted: %t", name, got)
		}
	}
}

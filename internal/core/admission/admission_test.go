package admission_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"baton/internal/core/admission"
	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/geometry"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
)

// The properties run on a fixed seed unless -rapid.seed gives another.
func init() { _ = flag.Set("rapid.seed", "1") }

var start = time.Unix(1e9, 0)

// relays returns one relay of each capacity, with uplink to spare.
func relays(capacities ...int64) []roster.Relay {
	list := make([]roster.Relay, len(capacities))
	for i, c := range capacities {
		list[i] = roster.Relay{ID: identity.ID{byte(i)}, Volunteer: fmt.Sprint(i), RankKey: roster.RankKey{byte(i + 1)}, Capacity: c, Free: c, Uplink: 125e6}
	}
	return list
}

func eight() *roster.Roster { return roster.New(relays(slices.Repeat([]int64{1e9}, 8)...)) }

// offer returns offer n, of a user who makes no other.
func offer(n int, bytes int64) admission.Offer {
	g, err := geometry.Plan(100, bytes)
	if err != nil {
		panic(err)
	}
	return admission.Offer{ID: delivery.ID{byte(n), byte(n >> 8)}, Invite: network.Serial{byte(n), byte(n >> 8)}, Geometry: g, Copies: 3, Time: start.UnixMilli() + int64(n)}
}

// eves returns offer n, of a user who makes many.
func eves(n int, bytes int64) admission.Offer {
	o := offer(n, bytes)
	o.Invite = network.Serial{15: 1}
	return o
}

func withQuota(o admission.Offer, quota int64) admission.Offer {
	o.Quota = quota
	return o
}

func gateWith(handedOff ...admission.Offer) *admission.Gate {
	gate := admission.NewGate(network.DefaultTimers(1))
	for _, o := range handedOff {
		gate.HandedOff(o, start)
	}
	return gate
}

func TestReasons(t *testing.T) {
	full := relays(slices.Repeat([]int64{1e9}, 8)...)
	full[0].Capacity, full[0].Free, full[0].Uplink = 70e12, 0, 1<<40
	manyCopies, padded, splintered := offer(0, 100e6), offer(0, 0), offer(0, 0)
	manyCopies.Copies = 8
	padded.Geometry = geometry.Geometry{ListingBytes: 1 << 20, PieceBytes: 1 << 20, Data: 1, Parity: 159, StripeRows: 1}
	splintered.Geometry = geometry.Geometry{ListingBytes: 819 * 4096, PieceBytes: 4096, Data: 1, Parity: 159, StripeRows: 1}
	var tiny []admission.Offer
	for n := range 1024 {
		tiny = append(tiny, eves(1+n, 10))
	}
	for name, c := range map[string]struct {
		offer  admission.Offer
		gate   *admission.Gate
		roster *roster.Roster
		class  fault.Class
		want   string
	}{
		"more than the quota":      {withQuota(offer(0, 100e6), 99e6), gateWith(), eight(), fault.Local, "can never fit your quota of 99 MB"},
		"over quota":               {withQuota(eves(0, 100e6), 150e6), gateWith(eves(1, 60e6)), eight(), fault.Later, "over quota"},
		"all of the quota":         {withQuota(eves(0, 100e6), 150e6), gateWith(eves(1, 50e6)), eight(), 0, ""},
		"many copies":              {withQuota(manyCopies, 150e6), gateWith(), eight(), fault.Local, "counts as 22"},
		"nothing but parity":       {withQuota(padded, 1), gateWith(), eight(), fault.Local, "quota"},
		"many tiny lots":           {splintered, gateWith(), eight(), fault.Later, "small lots"},
		"many tiny deliveries":     {eves(0, 10), gateWith(tiny...), eight(), fault.Later, "1024 live deliveries"},
		"beside those":             {offer(0, 10), gateWith(tiny...), eight(), 0, ""},
		"few volunteers":           {offer(0, 1), gateWith(), roster.New(relays(1e9, 1e9)), fault.Later, "2 of 3 volunteers"},
		"a small network":          {offer(0, 3e9), gateWith(), eight(), fault.Later, "too small"},
		"a full network":           {offer(0, 1e9), gateWith(offer(1, 1.2e9)), eight(), fault.Later, "full"},
		"a relay that claims 70TB": {offer(0, 1e9), gateWith(), roster.New(full), 0, ""},
		"a lone user":              {eves(0, 800e6), gateWith(eves(1, 1e9)), eight(), 0, ""},
		"beyond its share":         {eves(0, 800e6), gateWith(eves(1, 1e9), offer(2, 10)), eight(), fault.Later, "kept for other users"},
	} {
		err := c.gate.Decide(c.offer, c.roster, start)
		if (err == nil) != (c.want == "") || err != nil && (!c.class.Has(err) || !strings.Contains(err.Error(), c.want)) {
			t.Errorf("%s: got %v, want %q of class %d", name, err, c.want, c.class)
		}
	}
}

func TestADefaultSendCountsAsItsBytes(t *testing.T) {
	huge := relays(slices.Repeat([]int64{100e12}, 5)...)
	for i := range huge {
		huge[i].Uplink = 12.5e9
	}
	for bytes := int64(admission.DefaultQuota); bytes > 0; bytes = bytes * 49 / 50 {
		for _, volunteers := range []int{5, 2000} {
			o := withQuota(offer(0, bytes), bytes)
			o.Geometry, _ = geometry.PlanAmong(volunteers, 100, bytes)
			if err := gateWith().Decide(o, roster.New(huge), start); err != nil {
				t.Fatalf("%d bytes among %d volunteers: %v", bytes, volunteers, err)
			}
		}
	}
}

func TestOverstatedSizesAdmitNoMore(t *testing.T) {
	list := relays(slices.Repeat([]int64{1e12}, 2000)...)
	for i := range list {
		list[i].ID[1] = byte(i >> 8)
	}
	honest := admission.Measure(roster.New(slices.Clone(list)), 3, 0, placement.MeanLife).Limit
	for i := range 20 {
		list[i].Capacity, list[i].Uplink = 1<<50, 1<<40
	}
	if got := admission.Measure(roster.New(list), 3, 0, placement.MeanLife).Limit; got != honest {
		t.Errorf("the limit is %d with 1%% of liars, and %d without", got, honest)
	}
}

func TestUplinkBoundsCapacity(t *testing.T) {
	list := relays(4e12, 100e9)
	list[0].Uplink, list[1].Uplink = 12.5e6, 12.5e6
	if got := admission.Measure(roster.New(list), 1, 0, placement.MeanLife).Usable; got != 400e9 {
		t.Errorf("usable = %d, want 300 GB by uplink and 100 GB by disk", got)
	}
}

// place puts a delivery on list, lot by lot, against what is really free.
func place(o admission.Offer, list []roster.Relay, holders [][]roster.Relay, rng *rand.Rand) error {
	r := roster.New(slices.Clone(list))
	p := placement.New(placement.Config{Geometry: o.Geometry, Copies: 3, Spread: placement.HandoffSpread(o.Geometry, 3)}, r, rng)
	for lot := range holders {
		holders[lot] = slices.DeleteFunc(holders[lot], func(h roster.Relay) bool { _, up := r.Get(h.ID); return !up })
		for _, h := range holders[lot] {
			p.Note(lot, h)
		}
	}
	for lot := range holders {
		for len(holders[lot]) < 3 {
			h, err := p.Pick(lot)
			if err != nil {
				return err
			}
			list[slices.IndexFunc(list, func(r roster.Relay) bool { return r.ID == h.ID })].Free -= o.Geometry.LotBytes(lot)
			holders[lot] = append(holders[lot], h)
		}
	}
	return nil
}

func TestWhatIsAdmittedFitsAndCanBeRepaired(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rng := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		even := rapid.Bool().Draw(t, "even")
		sizes := slices.Repeat([]int64{100e6}, 8)
		if !even {
			sizes = rapid.SliceOfN(rapid.Int64Range(50e6, 500e6), 3, 20).Draw(t, "capacities")
		}
		list := relays(sizes...)
		r := roster.New(slices.Clone(list))
		total := admission.Measure(r, 3, 0, placement.MeanLife).Usable

		gate := gateWith()
		var admitted []admission.Offer
		for n := range 48 { // three times the space, all at once
			if o := offer(n, 1+rng.Int64N(total/26)); gate.Decide(o, r, start) == nil {
				admitted = append(admitted, o)
			}
		}
		if even && gate.Stored() < total*7/10 {
			t.Fatalf("only %d of %d bytes were admitted", gate.Stored(), total)
		}
		holders := make([][][]roster.Relay, len(admitted))
		for i, o := range admitted {
			holders[i] = make([][]roster.Relay, o.Geometry.Lots())
			if err := place(o, list, holders[i], rng); err != nil {
				t.Fatalf("upload %d: %v", i, err)
			}
		}
		if len(list) < 5 {
			return
		}
		gone := rng.IntN(len(list))
		list = slices.Delete(list, gone, gone+1)
		for i, o := range admitted {
			if err := place(o, list, holders[i], rng); err != nil {
				t.Fatalf("repair %d: %v", i, err)
			}
		}
	})
}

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
		list[i] = roster.Relay{ID: identity.ID{byte(i)}, Volunteer: fmt.Sprint(i), Capacity: c, Free: c, Uplink: 125e6}
	}
	return list
}

func eight() *roster.Roster { return roster.New(relays(slices.Repeat([]int64{1e9}, 8)...)) }

func offer(n int, bytes int64) admission.Offer {
	g, err := geometry.Plan(100, bytes)
	if err != nil {
		panic(err)
	}
	return admission.Offer{ID: delivery.ID{byte(n), byte(n >> 8)}, Geometry: g, Copies: 3, Time: int64(n)}
}

func TestReasons(t *testing.T) {
	quota := func(limit, used int64) admission.Offer {
		o := offer(0, 100e6)
		o.Quota, o.QuotaUsed = limit, used
		return o
	}
	full := relays(slices.Repeat([]int64{1e9}, 8)...)
	for i := range full {
		full[i].Free = 1e8
	}
	for _, c := range []struct {
		offer  admission.Offer
		load   admission.Load
		roster *roster.Roster
		class  fault.Class
		want   string
	}{
		{quota(99e6, 0), admission.Load{}, eight(), fault.Local, "can never fit your quota of 99 MB"},
		{quota(150e6, 60e6), admission.Load{}, eight(), fault.Later, "over quota"},
		{quota(150e6, 50e6), admission.Load{}, eight(), 0, ""},
		{offer(0, 1), admission.Load{}, roster.New(relays(1e9, 1e9)), fault.Later, "2 of 3 volunteers"},
		{offer(0, 3e9), admission.Load{}, eight(), fault.Later, "too small"},
		{offer(0, 1e9), admission.Load{Stored: 4e9}, eight(), fault.Later, "full"},
		{offer(0, 1e6), admission.Load{}, roster.New(full), fault.Later, "full"},
		{offer(0, 1e6), admission.Load{Lots: 1e4, Backlog: 2000}, eight(), fault.Later, "repair"},
		{offer(0, 1e6), admission.Load{Lots: 1e4, Backlog: 300, Endangered: 300}, eight(), fault.Later, "repair"},
		{offer(0, 1e6), admission.Load{Lots: 1e4, Backlog: 300, Endangered: 3}, eight(), 0, ""},
	} {
		err := new(admission.Gate).Decide(c.offer, c.load, c.roster, start)
		if (err == nil) != (c.want == "") || err != nil && (!c.class.Has(err) || !strings.Contains(err.Error(), c.want)) {
			t.Errorf("got %v, want %q of class %d", err, c.want, c.class)
		}
	}
}

func TestUplinkBoundsCapacity(t *testing.T) {
	list := relays(4e12, 100e9)
	list[0].Uplink, list[1].Uplink = 12.5e6, 12.5e6
	if got := admission.Measure(roster.New(list), 1, 0).Usable; got != 400e9 {
		t.Errorf("usable = %d, want 300 GB by uplink and 100 GB by disk", got)
	}
}

func TestSmallOffersDoNotStarveALargeOne(t *testing.T) {
	var gate admission.Gate
	large, small, load := offer(1, 1.5e9), offer(2, 500e6), admission.Load{Stored: 3e9}
	want := func(o admission.Offer, after time.Duration, admitted bool) {
		t.Helper()
		if err := gate.Decide(o, load, eight(), start.Add(after)); (err == nil) != admitted {
			t.Fatalf("offer %d after %v: %v", o.Time, after, err)
		}
	}
	want(large, 0, false)
	want(small, time.Second, true) // a sender that gave up at once blocks nobody
	want(large, admission.Patience, false)
	want(small, admission.Patience, false)
	want(small, 2*admission.Patience+time.Second, true) // nor does one that went away
	want(large, 3*admission.Patience, false)
	want(large, 4*admission.Patience, false)
	load.Stored = 0
	want(small, 4*admission.Patience, false)
	want(large, 4*admission.Patience, true)
	if gate.Waiting() != 1 {
		t.Errorf("%d offers wait, want 1", gate.Waiting())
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
		total := admission.Measure(r, 3, 0).Usable

		var load admission.Load
		var admitted []admission.Offer
		for n := range 48 { // three times the space, all at once
			o := offer(n, 1+rng.Int64N(total/26))
			if new(admission.Gate).Decide(o, load, r, start) == nil {
				load.Stored, admitted = load.Stored+admission.Stored(o.Geometry, 3), append(admitted, o)
			}
		}
		if even && load.Stored < total*7/10 {
			t.Fatalf("only %d of %d bytes were admitted", load.Stored, total)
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

package admission_test

import (
	"slices"
	"strings"
	"testing"

	"baton/internal/core/admission"
	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/roster"
)

func TestFormat3GetsOnlyTheRoomOfUpgradedRelays(t *testing.T) {
	upgraded := func(n int) *roster.Roster {
		list := relays(slices.Repeat([]int64{1e9}, 12)...)
		for i := n; i < len(list); i++ {
			list[i].OnlyUpTo = delivery.Format2
		}
		return roster.New(list)
	}
	of := func(format delivery.Format, n int, bytes int64) admission.Offer {
		o := offer(n, bytes)
		o.Format = format
		return o
	}
	restricted := func(o admission.Offer, from, to int) admission.Offer {
		for _, relay := range relays(slices.Repeat([]int64{1e9}, 12)...)[from:to] {
			o.Holders.Volunteers = append(o.Holders.Volunteers, relay.Volunteer)
		}
		return o
	}
	for name, c := range map[string]struct {
		upgraded int
		held     admission.Offer
		offer    admission.Offer
		fits     bool
	}{
		"beside an old delivery, half of which is elsewhere": {6, of(2, 1, 8e8), of(3, 2, 6e8), true},
		"beside a new one":                  {6, of(3, 1, 8e8), of(3, 2, 6e8), false},
		"an old offer beside that":          {6, of(3, 1, 8e8), of(2, 2, 6e8), true},
		"once all have upgraded":            {12, of(3, 1, 8e8), of(3, 2, 6e8), true},
		"with fewer volunteers than copies": {2, of(2, 1, 1e6), of(3, 2, 1e6), false},
		"restricted to upgraded relays":     {6, of(2, 1, 1e6), restricted(of(3, 2, 1e6), 2, 6), true},
		"restricted to mostly old ones":     {6, of(2, 1, 1e6), restricted(of(3, 2, 1e6), 5, 9), false},
	} {
		err := gateWith(c.held).Decide(c.offer, upgraded(c.upgraded), start)
		if c.fits && err != nil || !c.fits && (!fault.Later.Has(err) || !strings.Contains(err.Error(), "too old")) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestOldRelaysHideNoMissingRoom(t *testing.T) {
	list := relays(slices.Repeat([]int64{1e9}, 8)...)
	for i := 2; i < len(list); i++ {
		list[i].OnlyUpTo = delivery.Format2
	}
	r := roster.New(list)
	for format, missing := range map[delivery.Format]bool{2: false, 3: true} {
		o := offer(1, 8e8)
		o.Format = format
		g := gateWith(o)
		if room := admission.RoomIn(delivery.Format3, r, admission.Promise{Bytes: g.Stored()}, g.OnOldRelays(r, delivery.Format3)); room.Missing > 0 != missing {
			t.Errorf("two upgraded relays of eight, and a delivery of format %d: %+v", format, room)
		}
	}
}

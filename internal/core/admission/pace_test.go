package admission_test

import (
	"slices"
	"strings"
	"testing"

	"baton/internal/core/admission"
	"baton/internal/core/roster"
)

func TestUploadsTakeTurnsOnceOnlySlowRelaysHaveRoom(t *testing.T) {
	list := relays(slices.Repeat([]int64{1e9}, 12)...)
	equal := roster.New(slices.Clone(list))
	for i := range list[:8] {
		list[i].Uplink /= 10
	}
	unequal := roster.New(list)
	stored, first, second, tiny := offer(1, 900e6), offer(2, 600e6), offer(3, 600e6), offer(4, 1e6)
	for _, c := range []struct {
		name      string
		gate      *admission.Gate
		relays    *roster.Roster
		uploading admission.Offer
		waits     bool
	}{
		{"the fast relays are full", gateWith(stored), unequal, first, true},
		{"all are as fast", gateWith(stored), equal, first, false},
		{"the fast relays have room", gateWith(), unequal, first, false},
		{"the other upload is tiny", gateWith(stored, first), unequal, tiny, false},
	} {
		if err := c.gate.Decide(c.uploading, c.relays, start); err != nil {
			t.Fatal(err)
		}
		if err := c.gate.Decide(second, c.relays, start); (err != nil) != c.waits || err != nil && !strings.Contains(err.Error(), "slower relays") {
			t.Errorf("%s: %v", c.name, err)
		}
		c.gate.HandedOff(c.uploading, start)
		if err := c.gate.Decide(second, c.relays, start); err != nil {
			t.Errorf("%s, after its handoff: %v", c.name, err)
		}
	}
}

package repair

import (
	"slices"
	"testing"

	"baton/internal/core/delivery"
	"baton/internal/core/roster"
)

func TestAnOldRelayKeepsOnlyOldFormats(t *testing.T) {
	w := newWorld(t, 30, stripes(1), 1)
	self := w.keepers()[0]
	for _, old := range w.keepers()[1:4] {
		old.OnlyUpTo = delivery.Format2
	}
	w.list()
	for format, want := range map[delivery.Format]int{delivery.Format2: 3, delivery.Format3: 0} {
		terms := w.terms()
		terms.Format = format
		fellows := NewDuty(Config{terms, self.ID, w.policy}, w.roster, true, w.rng, w.now).Fellows()
		if old := slices.DeleteFunc(slices.Clone(fellows), func(r roster.Relay) bool { return r.OnlyUpTo == 0 }); len(old) != want || len(fellows) != roster.KeeperCount-1 {
			t.Errorf("of %d other keepers of format %d, %d are old", len(fellows), format, len(old))
		}
	}
}

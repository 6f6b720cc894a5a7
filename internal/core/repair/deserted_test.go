package repair

import (
	"slices"
	"testing"
	"time"
)

func TestALotWhoseHoldersAllLeaveGetsOneUrgentCopyFirst(t *testing.T) {
	for _, relays := range []int{15, 100} {
		w := newWorld(t, relays, stripes(1), 1).handOff()
		w.copyTime = time.Hour
		for _, r := range w.relays[:relays*4/5] {
			r.Draining = true
		}
		w.list()
		w.appoint()
		w.run(w.policy.Young - time.Minute/2)
		deserted := 0
		for lot := range w.g.Lots() {
			if slices.ContainsFunc(w.holdersOf(lot), func(r *relay) bool { return !r.Draining }) {
				continue
			}
			takers := slices.DeleteFunc(slices.Clone(w.relays), func(r *relay) bool { return r.filling[lot].IsZero() })
			if deserted++; len(takers) != 1 {
				t.Fatalf("among %d relays, %d are copying lot %d", relays, len(takers), lot)
			}
		}
		if deserted == 0 || w.urgent != deserted {
			t.Errorf("among %d relays, %d lots are deserted and %d orders were urgent", relays, deserted, w.urgent)
		}
	}
}

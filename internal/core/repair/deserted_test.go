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

// One relay that has every lot drains, while another relay dies every 100 s.
func TestADrainFindsAllItsLotsWholeUnderChurn(t *testing.T) {
	w := newWorld(t, 60, stripes(2), 1).handOff()
	others := slices.DeleteFunc(slices.Clone(w.relays), func(r *relay) bool { return r.duty != nil })
	leaver := others[0]
	for lot := range w.g.Lots() {
		leaver.lots[lot] = true
	}
	leaver.Draining = true
	w.announce(leaver)
	for _, next := range others[1:21] {
		w.kill(next)
		w.run(100 * time.Second)
		if least, _ := w.counts(); least >= copies {
			return
		}
	}
	t.Error("some lot was short all the time")
}

package repair

import (
	"maps"
	"slices"
	"testing"
	"time"

	"baton/internal/core/identity"
)

func (w *world) complain(holders ...*relay) {
	for _, k := range w.keepers() {
		for _, r := range holders {
			k.duty.Refused(r.ID, w.now)
		}
	}
}

func TestAReportedRefusalGetsThatHoldersLotsOneMoreCopyOnce(t *testing.T) {
	w := newWorld(t, 40, stripes(1), 1).handOff()
	liar := w.holdersOf(0)[0]
	lots := liar.record().Lots
	w.complain(liar)
	w.run(w.policy.Distrust / 2)
	for lot := range lots.All() {
		if n := len(w.holdersOf(lot)); n != copies+1 {
			t.Fatalf("lot %d has %d copies", lot, n)
		}
	}
	w.run(w.policy.Distrust)
	for lot := range lots.All() { // as if they were trimmed as surplus
		for _, r := range w.holdersOf(lot) {
			if !r.placed.Has(lot) {
				delete(r.lots, lot)
				w.announce(r)
			}
		}
	}
	w.complain(liar)
	w.exact()
	if refusers := w.keepers()[0].duty.Refusers(); w.ordered != lots.Len() || w.urgent > 0 || len(refusers) > 0 {
		t.Errorf("for %d lots it ordered %d, %d as endangered, and still names %v", lots.Len(), w.ordered, w.urgent, refusers)
	}
}

func TestARecipientWhoAccusesEveryHolderAddsOneCopyOfALotAtMost(t *testing.T) {
	w := newWorld(t, 40, stripes(1), 2).handOff()
	for range 4 * w.policy.Distrust / (5 * time.Minute) {
		w.complain(w.relays...)
		w.run(5 * time.Minute)
	}
	for lot := range w.g.Lots() {
		// Two keepers' orders at one moment can take a volunteer past its share, and such a copy is replaced.
		holders := slices.DeleteFunc(w.holdersOf(lot), func(r *relay) bool {
			return slices.Index(slices.Sorted(maps.Keys(r.lots)), lot) >= w.keepers()[0].duty.counter.Share
		})
		if n := len(holders); n > copies+1 {
			t.Errorf("lot %d has %d copies", lot, n)
		}
	}
	if w.urgent > 0 || w.rebuilt > 0 {
		t.Errorf("%d orders were for endangered lots, and %d for rebuilds", w.urgent, w.rebuilt)
	}
}

func TestAccusedRelaysStillTakeTheCopiesThatNoOtherCan(t *testing.T) {
	w := newWorld(t, 5, stripes(1), 3).handOff()
	w.complain(w.relays...)
	w.run(w.policy.Distrust / 4)
	duty := w.keepers()[0].duty
	accused := slices.DeleteFunc(duty.Refusers(), func(id identity.ID) bool { return duty.contacts[id].refusing.Len() == 0 })
	if len(accused) != copies {
		t.Fatalf("%d relays stand accused", len(accused))
	}
	w.kill(slices.DeleteFunc(slices.Clone(w.relays), func(r *relay) bool { return slices.Contains(accused, r.ID) })...)
	w.repaired(w.policy.Distrust / 2)
}

func TestKeepersNameTheSameRefusersInWhateverOrderTheyHeard(t *testing.T) {
	w := newWorld(t, 8, stripes(1), 1).handOff()
	for _, k := range w.keepers() {
		for _, i := range w.rng.Perm(len(w.relays)) {
			k.duty.Refused(w.relays[i].ID, w.now)
		}
		if got := len(k.duty.Refusers()); got != len(w.relays) {
			t.Errorf("a keeper names %d of the %d reported holders", got, len(w.relays))
		}
	}
}

func TestAReportOfAHolderThatIsDownDoesNotOutlastItsReturn(t *testing.T) {
	w := newWorld(t, 3, stripes(1), 1).handOff()
	w.kill(w.relays[0])
	w.run(w.policy.Grace)
	if w.keepers()[0].duty.Refused(w.relays[0].ID, w.now) {
		t.Error("the keeper takes the report")
	}
}

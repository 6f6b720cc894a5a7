package repair

import (
	"slices"
	"testing"
	"time"

	"baton/internal/core/roster"
)

func TestAKeeperThatHearsNobodyReportsNoLoss(t *testing.T) {
	w := newWorld(t, 12, stripes(2), 8).handOff()
	w.run(time.Minute)
	first := w.keepers()[0]
	if !first.duty.Ready(w.now) {
		t.Fatal("the first keeper is not ready")
	}
	first.cutOff = true
	w.run(20 * time.Minute)
	for _, fresh := range []bool{false, true} { // in a jam the record nodes may still answer
		first.duty.SetRoster(w.roster, fresh, w.now)
		if b := first.duty.Backlog(w.now).Worst(); b.Lost+b.LostDeliveries > 0 {
			t.Errorf("with a fresh roster: %v, it reports %+v", fresh, b)
		}
	}
}

// So it is with a relay whose invite is withdrawn.
func TestAHolderThatAnswersOffTheRosterIsReplaced(t *testing.T) {
	w := newWorld(t, 12, stripes(1), 8).handOff()
	w.run(time.Minute)
	gone := w.holdersOf(0)[0]
	w.roster = roster.New(slices.DeleteFunc(slices.Clone(w.roster.Relays()), func(r roster.Relay) bool { return r.ID == gone.ID }))
	if w.run(w.policy.Grace); len(w.holdersOf(0)) <= copies {
		t.Fatalf("after %s the lot has %d holders, that one among them", w.policy.Grace, len(w.holdersOf(0)))
	}
}

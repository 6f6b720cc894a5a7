package repair

import (
	"testing"

	"baton/internal/core/delivery"
)

// Most of the lots are strays on that relay, which must not make any keeper order them again.
func TestOneRelayRebuildsAllThatAStripeLacks(t *testing.T) {
	for seed := range uint64(3) {
		w := newWorld(t, 500, stripes(1), seed).handOff()
		w.copyTime = w.policy.FetchTimeout(w.g) * 3 / 4 // every keeper has its turn meanwhile
		var leavers []*relay
		for lot := range 5 {
			leavers = append(leavers, w.holdersOf(lot)...)
		}
		w.kill(leavers...)
		if w.repaired(w.policy.Distrust); w.rebuilt != 1 {
			t.Errorf("seed %d: the stripe was read %d times", seed, w.rebuilt)
		}
	}
}

func TestARelayThatStallsAJointRebuildDelaysItOnce(t *testing.T) {
	w := newWorld(t, 500, stripes(1), 1).handOff()
	var leavers []*relay
	for lot := range 5 {
		leavers = append(leavers, w.holdersOf(lot)...)
	}
	for w.kill(leavers...); w.rebuilt == 0; {
		w.run(tick)
	}
	for _, r := range w.relays {
		_, r.stalls = r.filling[0]
	}
	w.run(w.policy.FetchTimeout(w.g) + w.policy.Turn)
	for lot := range 5 {
		if len(w.holdersOf(lot)) == 0 || w.rebuilt != 2 {
			t.Errorf("lot %d has %d holders after %d readings", lot, len(w.holdersOf(lot)), w.rebuilt)
		}
	}
}

// A driver begins round after round while a lot is due, and asks the other keepers in each.
func TestAJointRebuildDuringAnUploadLeavesNoLotDue(t *testing.T) {
	w := newWorld(t, 500, stripes(2), 1)
	w.copyTime = w.policy.FetchTimeout(w.g) * 3 / 4
	w.appoint()
	place := func(r *relay, lot int) {
		r.lots[lot], r.placed = true, delivery.Lots(lot)
		w.announce(r)
	}
	for lot := range w.g.Width() {
		place(w.relays[lot], lot)
	}
	for _, k := range w.keepers() {
		k.duty.NoteSender()
	}
	for lot := 10; lot < 20; lot++ { // the stripe stays young while it gains copies
		w.run(w.policy.Young / 2)
		place(w.relays[100+lot], lot)
	}
	w.kill(w.relays[:5]...)
	for end := w.now.Add(w.policy.Young + w.copyTime); w.now.Before(end); w.run(tick) {
		for _, k := range w.keepers() {
			for lot := range k.duty.Due(w.now).All() {
				if short := k.duty.stripes[0].columns[lot].short; short.sources == 0 && len(short.orders) > 0 {
					t.Fatalf("lot %d is due while it is being rebuilt", lot)
				}
			}
		}
	}
	if w.rebuilt != 1 {
		t.Errorf("the stripe was read %d times", w.rebuilt)
	}
}

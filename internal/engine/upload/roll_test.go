package upload

import (
	"errors"
	"slices"
	"testing"
	"time"

	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/engine/frame"
	"baton/internal/engine/machine"
	"baton/internal/engine/tuning"
)

func TestReceiptsThatOutlastTheHoldersTurnsDoNotOutlastASleep(t *testing.T) {
	const sleep = tuning.ReceiptLife + time.Second
	r := newRig(t, 60, 16, 7, 3*time.Second)
	r.m.config.Recipients = 40
	for !r.m.certifying {
		if r.run(trip / 2); r.now.Sub(r.m.began) > time.Hour {
			t.Fatal("the roll call is never clean")
		}
	}
	if r.m.life() < 2*sleep {
		t.Fatalf("the holders take so few turns that a receipt lasts only %v", r.m.life())
	}
	r.now = r.now.Add(sleep)
	woke := r.now
	if r.ends(5 * time.Minute); r.oldestAtFinish > r.now.Sub(woke) {
		t.Errorf("it ends %v after a sleep, on a receipt that is %v old", r.now.Sub(woke), r.oldestAtFinish)
	}
	if left := r.m.Lapses().Sub(r.now); left > tuning.ReceiptLife {
		t.Errorf("its word is good for %v more", left)
	}
}

// asked returns an upload whose roll call has begun, and a holder of several lots that has signed for none.
func asked(t *testing.T) (*rig, *relay) {
	r := newRig(t, 4, 1, 0, time.Second)
	r.spread = time.Hour
	for !r.m.rolling {
		r.run(trip)
	}
	holder := slices.MaxFunc(r.m.relays, func(a, b *relay) int { return len(a.copies) - len(b.copies) })
	if r.run(trip); holder.roll == nil || holder.debt.owed > 0 || len(holder.copies) <= tuning.SpotChecks {
		t.Fatalf("the holder of %d lots has the question %v, and owes %d", len(holder.copies), holder.roll, holder.debt.owed)
	}
	return r, holder
}

func TestSlowProofsDoNotCountThoughTheyComeBeforeTheNewsOfTheSigning(t *testing.T) {
	r, holder := asked(t)
	r.run(5 * time.Second)
	r.step(machine.Got{Conn: holder.home, Frame: frame.Receipt{}})
	if holder.checking != nil || holder.roll == nil {
		t.Error("a receipt that took 5 s is taken, or no other is asked for")
	}
}

func TestAHolderThatDisownsOneAuditedLotMustProveMore(t *testing.T) {
	r, holder := asked(t)
	roll := *holder.roll
	holder.roll, holder.checking = nil, &answer{roll: roll, signed: roll.Lots, at: r.now}
	r.step(Verified{Relay: holder.ID, Lots: roll.Lots.Without(delivery.Lots(roll.Spots[0].Lot))})
	if slices.ContainsFunc(holder.copies, r.m.counts) {
		t.Fatal("its other lots count")
	}
	r.run(time.Second)
	for _, h := range holder.copies {
		if roll.Lots.Has(h.lot.name.Index) && !slices.ContainsFunc(holder.roll.Spots, func(s custody.Spot) bool { return s.Lot == h.lot.name.Index }) {
			t.Errorf("it need not prove lot %d", h.lot.name.Index)
		}
	}
}

func TestASlowHolderCountsOnlyIfNoOtherRelayCanTakeItsLots(t *testing.T) {
	for relays, counts := range map[int]bool{3: true, 4: false} {
		r := newRig(t, relays, 1, 0, time.Second)
		r.fakes[0].proofTime = 3 * time.Second
		for !r.m.rolling {
			r.run(trip)
		}
		for _, other := range r.m.relays {
			r.m.rest(other, 0, errors.New("it was busy for a moment"))
		}
		if r.ends(time.Minute); slices.ContainsFunc(r.m.byID[r.fakes[0].ID].copies, r.m.counts) != counts {
			t.Errorf("among %d relays its copies count: %v", relays, !counts)
		}
	}
}

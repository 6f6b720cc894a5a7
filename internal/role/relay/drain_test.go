package relay_test

import (
	"context"
	"errors"
	"os"
	"sync"
	"testing"

	"baton/internal/core/wire"
	"baton/internal/lab/kit/long"
	"baton/internal/role/relay"
)

// drainFor asks n to drain, and returns its status after some rounds.
func drainFor(t *testing.T, n *node) (last relay.Status) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	polls := 0
	err := relay.Drain(ctx, n.Node, func(s relay.Status) {
		if last, polls = s, polls+1; polls == 8 {
			cancel()
		}
	})
	if !errors.Is(err, context.Canceled) {
		t.Fatalf("the drain ended with %v, and the status %+v", err, last)
	}
	return last
}

func TestADrainWaitsForADamagedLot(t *testing.T) {
	long.Only(t)
	inFakeTime(t, 60, func(t *testing.T, r *rig) {
		a := r.add(nil)
		p := r.parcel(1, 1, 2, 4096, 1)
		p.store(0, a)
		file := a.lotFile(p, 0)
		data, err := os.ReadFile(file)
		check(t, err)
		data[len(data)-8192]++
		check(t, os.WriteFile(file, data, 0o600))
		eventually(t, "the damage is found", func() bool {
			_, _ = p.read(a, 0), p.read(a, 1)
			return a.status().Damaged == 1
		})
		if s := drainFor(t, a); s.DrainLeft != 1 {
			t.Fatalf("with the last sound row of a lot, the status is %+v", s)
		}
		p.store(0, r.add(nil))
		check(t, relay.Drain(t.Context(), a.Node, nil))
	})
}

func TestADrainOutlastsARestartUntilItIsCancelled(t *testing.T) {
	inFakeTime(t, 60, func(t *testing.T, r *rig) {
		a := r.add(nil)
		p := r.parcel(1, 1, 2, 4096, 1)
		p.store(0, a)
		drainFor(t, a)
		a.stop()
		a.start()
		refused(t, "a new lot after a restart", wire.Full, p.hold(a, 1))
		if s := a.status(); !s.Draining || s.DrainLeft != 1 {
			t.Fatalf("after a restart the status is %+v", s)
		}
		for _, want := range []bool{true, false} {
			if cancelled, err := relay.CancelDrain(a.Node); err != nil || cancelled != want {
				t.Fatalf("cancelled: %v, %v", cancelled, err)
			}
		}
		a.stop()
		a.start()
		p.store(1, a)
	})
}

func TestADrainWaitsForLotsThatItCannotRead(t *testing.T) {
	inFakeTime(t, 60, func(t *testing.T, r *rig) {
		a := r.add(nil)
		p := r.parcel(1, 1, 2, 4096, 1)
		p.store(0, a)
		drainFor(t, a)
		a.stop()
		file, err := os.OpenFile(a.lotFile(p, 0), os.O_WRONLY, 0)
		check(t, err)
		_, err = file.Write(make([]byte, 512))
		check(t, errors.Join(err, file.Close()))
		a.start()
		if s := drainFor(t, a); s.DrainLeft != 1 {
			t.Fatalf("with the only copy of a lot, the status is %+v", s)
		}
	})
}

func TestNoSpareCopyIsMadeUnlessAHolderDrains(t *testing.T) {
	inFakeTime(t, 1, func(t *testing.T, r *rig) {
		a, b := r.add(nil), r.add(nil)
		p := r.parcel(1, 1, 2, 4096, 1)
		p.store(0, a)
		check(t, p.orderRepair(a, b, wire.RepairOrder{LotOrder: wire.LotOrder{Peers: peers(a)}, Spare: true}))
		eventually(t, "the mend has ended", func() bool { s := b.status(); return s.Repairing == 0 && s.Filling == 0 })
		if b.status().Lots != 0 {
			t.Error("a lot with enough holders was copied")
		}
	})
}

func TestAnOperatorWhoseMachineStallsStillHearsThatTheDrainHasEnded(t *testing.T) {
	inFakeTime(t, 1, func(t *testing.T, r *rig) {
		a := r.add(nil)
		var last relay.Status
		stall := sync.OnceFunc(func() { eventually(t, "the relay has ended", func() bool { return len(a.ended) > 0 }) })
		check(t, relay.Drain(t.Context(), a.Node, func(s relay.Status) { last = s; stall() }))
		if !last.Drained {
			t.Errorf("the last status is %+v", last)
		}
	})
}

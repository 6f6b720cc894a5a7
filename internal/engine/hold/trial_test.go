package hold_test

import (
	"testing"
	"time"

	"baton/internal/core/wire"
	"baton/internal/engine/hold"
)

func TestATrialOrderIsAnsweredAndNotTaken(t *testing.T) {
	r := newRig(t)
	p := r.parcel(2, 1, 4, 64<<10)
	source, n := r.relay(mbit(100), p.lot(0)), r.relay(mbit(100))
	trial := hold.Order{From: source.ID, Delivery: p.Admitted, Lots: []wire.RepairOrder{{LotOrder: wire.LotOrder{Peers: peers(source)}}}, IfFreed: 1}
	n.Tell(trial)
	if r.run(10 * time.Second); !n.answer.Accepted.Has(0) || n.signed[p.lot(0)] {
		t.Errorf("the answer is %+v, and the lot is copied: %v", n.answer, n.signed[p.lot(0)])
	}
	n.Tell(hold.Drain{})
	n.Tell(trial)
	if r.run(time.Second); n.answer.Refusal == nil {
		t.Error("a draining relay says that it would take the order")
	}
}

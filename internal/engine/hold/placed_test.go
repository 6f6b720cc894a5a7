package hold_test

import (
	"testing"
	"time"

	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/wire"
	"baton/internal/engine/frame"
)

func TestARelayTakesOnlyLotsThatItCanShowWerePlaced(t *testing.T) {
	r := newRig(t)
	p, n := r.parcel(2*custody.MaxPlacements, 1, 1, 4096), r.relay(mbit(100))
	taken := func(lot int, placement custody.Placement) bool {
		p.sender.got = nil
		p.sender.dial(n, frame.Reserve{Delivery: p.ID, Grant: &p.Grant, Placement: placement, Lots: []wire.LotOrder{{Lot: lot}}})
		r.run(time.Second)
		return all[frame.Have](p.sender)[0].Refusal == nil
	}
	for what, placement := range map[string]custody.Placement{"no": {}, "a forged": {Lots: delivery.Lots(0)}, "another lot's": placing(1)} {
		if taken(0, placement) {
			t.Errorf("a lot was taken with %s placement", what)
		}
	}
	for lot := range custody.MaxPlacements {
		if !taken(lot, placing(lot)) {
			t.Fatalf("lot %d was refused, though the relay can keep one more placement", lot)
		}
	}
	if next := custody.MaxPlacements; taken(next, placing(next)) {
		t.Error("a lot was taken whose placement the relay has no room for")
	} else if !taken(next, p.placingAll()) {
		t.Error("a lot was refused whose placement names all the earlier ones too")
	}
}

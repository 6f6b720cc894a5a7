package hold_test

import (
	"testing"
	"time"

	"baton/internal/core/identity"
	"baton/internal/core/signed"
	"baton/internal/core/wire"
	"baton/internal/engine/frame"
)

// Only the first of a chain of holders gets the roots from the sender.
func TestHoldersPassOnTrueRootsAlone(t *testing.T) {
	for _, signature := range []identity.Signature{{}, {1}} {
		r := newRig(t)
		p, a, b, c := r.parcel(2, 1, 3, 4096), r.relay(mbit(100)), r.relay(mbit(100)), r.relay(mbit(100))
		order := func(lot int, fellow *relay) wire.LotOrder { return wire.LotOrder{Lot: lot, Peers: peers(fellow)} }
		reserve := func(orders ...wire.LotOrder) frame.Reserve {
			return frame.Reserve{Delivery: p.ID, Grant: &p.Grant, Placement: p.placingAll(), Lots: orders}
		}
		p.sender.dial(a, reserve(order(0, b)), frame.Roots{Delivery: p.ID, Signed: signed.Message{Signature: signature}})
		r.run(time.Second)
		conn := p.sender.dial(b, reserve(order(0, a), order(1, c)))
		p.sender.dial(c, reserve(order(1, b)))
		r.run(time.Second)
		for row := range 3 {
			p.put(conn, p.whole(1, row))
		}
		r.run(time.Second)
		if sound := signature == (identity.Signature{}); b.signed[p.lot(1)] != sound || c.signed[p.lot(1)] != sound {
			t.Errorf("the roots are sound: %t, and the holders have signed for %v and %v", sound, b.signed, c.signed)
		}
	}
}

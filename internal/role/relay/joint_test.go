package relay_test

import (
	"testing"

	"baton/internal/core/wire"
	"baton/internal/storage/nodedir"
)

// The limit makes the reading outlast the three orders.
func TestLotsThatAreRebuiltTogetherAreSound(t *testing.T) {
	inFakeTime(t, 1, func(t *testing.T, r *rig) {
		const rows, pieceBytes = 8, 68 << 10
		rest, repairer := r.add(nil, func(s *nodedir.RelaySettings) { s.UploadLimit = 2 << 20 }), r.add(nil)
		p, lost := r.parcel(4, 3, rows, pieceBytes, 1), []int{0, 2, 5} // data and parity
		var stripe []wire.LotOrder
		for _, lot := range []int{1, 3, 4, 6} {
			p.store(lot, rest)
			stripe = append(stripe, wire.LotOrder{Lot: lot, Peers: peers(rest)})
		}
		for _, lot := range lost {
			check(t, p.orderRepair(rest, repairer, wire.RepairOrder{LotOrder: wire.LotOrder{Lot: lot}, Stripe: stripe}))
		}
		for _, lot := range lost {
			p.await(repairer, lot)
			check(t, p.read(repairer, lot))
		}
		t.Logf("the stripe was read %.2f times", float64(rest.status().SentBytes)/(4*rows*pieceBytes))
	})
}

package relay_test

import (
	"testing"

	"baton/internal/connect/transport"
	"baton/internal/core/wire"
	"baton/internal/remote/follow"
)

func TestALotWithAllItsCopiesIsCopiedOnlyToAnotherRegion(t *testing.T) {
	inFakeTime(t, 1, func(t *testing.T, r *rig) {
		a, b, near := r.add(nil), r.add(nil), r.add(nil)
		r.region = "far"
		far := r.add(nil)
		p := r.parcel(2, 1, 2, 4096, 2)
		p.store(0, a)
		p.store(0, b)
		eventually(t, "both have heard of the last relay", func() bool {
			_, nearKnows := follow.Saved(near.Node).Get(far.ID)
			_, farKnows := follow.Saved(far.Node).Get(far.ID)
			return nearKnows && farKnows
		})
		request := wire.RepairRequest{Grant: p.Grant, Lots: []wire.RepairOrder{{LotOrder: wire.LotOrder{Peers: peers(a, b)}}}}
		for n, lots := range map[*node]int{near: 0, far: 1} {
			reply, err := transport.Do(t.Context(), r.client(a.Key), n.Peer, wire.OrderSpread, request)
			if check(t, err); !reply.Accepted.Has(0) {
				t.Fatal(reply.Refusal)
			}
			eventually(t, "the order has ended", func() bool { return n.status().Repairing == 0 })
			if has := n.status().Lots; has != lots {
				t.Errorf("a relay that should have %d lots has %d", lots, has)
			}
		}
	})
}

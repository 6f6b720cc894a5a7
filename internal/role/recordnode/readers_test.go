package recordnode

import (
	"testing"

	"baton/internal/core/record"
	"baton/internal/core/wire"
)

func TestANodeThatMissedAWithdrawalHandsOutNoKey(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n := startNet(t, netOptions{timers: noGossip})
		check(t, n.as(n.bob).Join(t.Context(), n.bob.Membership))
		d := n.handOff(keep, n.bob)
		request := wire.AttachmentRequest{Delivery: d.ID, Hash: n.read(d).Recipients[0].ListingKey}
		eventually(t, "the last node gives the key", func() bool { return second(call(n, n.bob.Key, 4, wire.RecordAttachment, request)) == nil })
		withdrawal := n.Sign(n.Key, record.Withdrawal{Serial: n.bob.Serial})
		for i := range 4 {
			must(call(n, n.Key, i, wire.RecordInviteState, record.InviteState{Serial: n.bob.Serial, Withdrawal: &withdrawal}))(t)
		}
		if second(call(n, n.bob.Key, 4, wire.RecordAttachment, request)) == nil {
			t.Error("it still gives the key")
		}
	})
}

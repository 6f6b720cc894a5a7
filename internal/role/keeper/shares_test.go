package keeper_test

import (
	"testing"

	"baton/internal/connect/transport"
	"baton/internal/core/identity"
	"baton/internal/core/wire"
	"baton/internal/lab/kit/long"
)

func TestOneSendersDeliveriesLeaveAKeeperRoomForOthers(t *testing.T) {
	long.Only(t)
	t.Parallel()
	n := newTestNet(t, 4, 1) // no duty expires meanwhile
	k := n.ranked(n.admit())[0]
	publisher := func() func() error {
		n.sender = identity.NewKey()
		client := n.finder(n.sender, nil).Client
		return func() error {
			_, err := transport.Do(t.Context(), client, k.Peer(), wire.Publish, wire.PublishRequest{Grant: n.admit().Grant})
			return err
		}
	}
	flood, err := publisher(), error(nil)
	for err == nil {
		err = flood()
	}
	if kept := len(k.keeper.Deliveries()); !wire.Full.Has(err) || kept < 4096 {
		t.Fatalf("after %d deliveries: %v", kept, err)
	}
	must(t, publisher()())
}

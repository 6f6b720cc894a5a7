package recordnode

import (
	"context"
	"slices"

	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/wire"
)

// callBack tries a new connection to the record node that asks.
func (n *node) callBack(ctx context.Context, from identity.ID, _ wire.None) (none wire.None, _ error) {
	peers := n.now().Records
	at := slices.IndexFunc(peers, func(p network.Peer) bool { return p.ID == from })
	if at < 0 {
		return none, wire.Forbidden.Refuse("only a record node is called back")
	} else if err := n.client.Probe(ctx, peers[at]); err != nil {
		return none, wire.Unreachable.Refuse(err.Error())
	}
	return none, nil
}

package recordnode

import (
	"context"
	"slices"
	"time"

	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/wire"
)

// callBackTimeout is less than the asker waits, so that it can tell a silent firewall from a silent node.
const callBackTimeout = 4 * time.Second

// callBack tries a new connection to the record node or the gateway that asks.
func (n *node) callBack(ctx context.Context, from identity.ID, _ wire.None) (none wire.None, _ error) {
	peers := slices.Clone(n.now().Records)
	for _, gateway := range n.net.Gateways() {
		peers = append(peers, gateway.Peer())
	}
	ctx, cancel := context.WithTimeout(ctx, callBackTimeout)
	defer cancel()
	at := slices.IndexFunc(peers, func(p network.Peer) bool { return p.ID == from })
	if at < 0 {
		return none, wire.Forbidden.Refuse("only a record node or a gateway is called back")
	} else if err := n.client.Probe(ctx, peers[at]); err != nil {
		return none, wire.Unreachable.Refuse(err.Error())
	}
	return none, nil
}

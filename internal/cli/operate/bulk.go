package operate

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"baton/internal/cli/units"
	"baton/internal/connect/transport"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/core/wire"
)

// bulkPeers is how many peers of each kind are tried: few enough for a connection of 200 kbit/s.
const bulkPeers = 2

// checkBulk finds a path that carries small packets and silently drops full ones.
// Nodes then seem up, and every transfer hangs.
func checkBulk(ctx context.Context, n *network.Network, key *identity.Key, relays *roster.Roster) []finding {
	records, listed := n.Newest().Records, relays.Relays()
	var peers []network.Peer
	for _, i := range rand.Perm(len(records))[:min(len(records), bulkPeers)] {
		peers = append(peers, records[i])
	}
	for _, i := range rand.Perm(len(listed))[:min(len(listed), bulkPeers)] {
		peers = append(peers, listed[i].Peer())
	}
	// Both echoes share one connection, so that a slow connection setup is not mistaken for dropped packets.
	client := transport.NewUserClient(key, new(transport.Line), n).As(identity.NewKey())
	defer client.Close()
	small := echoing(ctx, client, peers, 1)
	if len(small) == 0 {
		return nil // the other checks say why
	}
	large := echoing(ctx, client, small, wire.EchoBytes)
	f := finding{Check: "bulk data", Result: passed, Detail: fmt.Sprintf("large packets get through to %d of %d nodes tried, in an echo of %s", len(large), len(small), units.Size(wire.EchoBytes))}
	if len(large) < len(small) {
		f.Result, f.Hint = warned, "large packets seem to be dropped on the way, as by a VPN or a DSL router: "+
			"lower this machine's MTU to 1280, or have the router clamp the MSS"
	}
	if len(large) == 0 {
		f.Result = problem
	}
	return []finding{f}
}

// echoing returns the peers that echo the given number of bytes in time.
func echoing(ctx context.Context, client *transport.Client, peers []network.Peer, bytes int) []network.Peer {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	peers = slices.Clone(peers)
	var group sync.WaitGroup
	for i, peer := range peers {
		group.Go(func() {
			if _, err := transport.Do(ctx, client, peer, wire.Echo, make([]byte, bytes)); err != nil {
				peers[i].Addr = ""
			}
		})
	}
	group.Wait()
	return slices.DeleteFunc(peers, func(peer network.Peer) bool { return peer.Addr == "" })
}

package nodedir

import (
	"net"
	"strings"

	"baton/internal/core/network"
)

// Local returns how the node is called from its own machine.
func (n *Node) Local() network.Peer {
	peer := network.Peer{ID: n.Key.ID(), Addr: n.Listen}
	if host, port, err := net.SplitHostPort(n.Listen); err == nil && (host == "" || net.ParseIP(host).IsUnspecified()) {
		peer.Addr = net.JoinHostPort("127.0.0.1", port)
	}
	return peer
}

// LocalAddrs returns that address, and those at which the node may still run, since a new address applies from its
// next start.
func (n *Node) LocalAddrs() []string { return append([]string{n.Local().Addr}, n.former...) }

// Calling returns how the node's own commands call it while it runs.
func (n *Node) Calling() network.Peer {
	return network.Peer{ID: n.Key.ID(), Addr: strings.Join(n.LocalAddrs(), ",")}
}

package clustertest

import (
	"net/http"
	"sync"
	"testing"

	"baton/internal/core/network"
	"baton/internal/lab/cluster"
	"baton/internal/lab/front"
	"baton/internal/mech/nodedir"
	"baton/internal/mech/transport"
)

// MoveEveryNode restarts each node on another port, and serves its old one.
func MoveEveryNode(t *testing.T, c *cluster.Cluster, handler func(node *cluster.Node, moved network.Peer) http.HandlerFunc) {
	var servers sync.WaitGroup
	t.Cleanup(servers.Wait)
	for _, node := range c.Nodes() {
		Check(t, node.Kill())
		listener := Must(transport.Listen(t.Context(), node.Addr))(t)
		settings := Must(nodedir.Inspect(node.Dir))(t)
		settings.Listen = Must(front.SpareAddr(t.Context()))(t)
		Check(t, settings.Save())
		serve := handler(node, network.Peer{ID: settings.Key.ID(), Addr: settings.Listen})
		servers.Go(func() { _ = front.Serve(t.Context(), listener, settings.Key, serve) })
		public := node.Addr
		node.Addr = settings.Listen // Restart waits for this port to open
		Check(t, node.Restart(t.Context()))
		node.Addr = public
	}
}

package e2e

import (
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"baton/internal/core/network"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/clustertest"
	"baton/internal/lab/front"
	"baton/internal/mech/nodedir"
	"baton/internal/mech/transport"
)

// A meddler handles one of bob's requests in a node's stead. pass has the node
// itself answer, with the reply's body going through w.
type meddler func(node *cluster.Node, w http.ResponseWriter, r *http.Request, pass func(w http.ResponseWriter))

// frontEveryNode moves each node to another port, and answers at its old one. It
// returns the place for a meddler, which is empty at first.
func frontEveryNode(t *testing.T, c *cluster.Cluster) *atomic.Pointer[meddler] {
	callers := front.NewCallers(c.Dir)
	t.Cleanup(callers.Close)
	var current atomic.Pointer[meddler]
	moveEveryNode(t, c, func(node *cluster.Node, moved network.Peer) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			pass := func(w http.ResponseWriter) { callers.Pass(moved, w, r) }
			if meddle := current.Load(); meddle != nil && transport.Caller(r).String() == c.User("bob").ID {
				(*meddle)(node, w, r, pass)
			} else {
				pass(w)
			}
		}
	})
	return &current
}

// moveEveryNode restarts each node on another port, and serves its old one.
func moveEveryNode(t *testing.T, c *cluster.Cluster, handler func(node *cluster.Node, moved network.Peer) http.HandlerFunc) {
	var servers sync.WaitGroup
	t.Cleanup(servers.Wait)
	for _, node := range c.Nodes() {
		ct.Check(t, node.Kill())
		listener := ct.Must(transport.Listen(t.Context(), node.Addr))(t)
		settings := ct.Must(nodedir.Inspect(node.Dir))(t)
		settings.Listen = ct.Must(front.SpareAddr(t.Context()))(t)
		ct.Check(t, settings.Save())
		serve := handler(node, network.Peer{ID: settings.Key.ID(), Addr: settings.Listen})
		servers.Go(func() { _ = front.Serve(t.Context(), listener, settings.Key, serve) })
		public := node.Addr
		node.Addr = settings.Listen // Restart waits for this port to open
		ct.Check(t, node.Restart(t.Context()))
		node.Addr = public
	}
}

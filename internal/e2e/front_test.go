package e2e

import (
	"net/http"
	"sync/atomic"
	"testing"

	"baton/internal/core/network"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/clustertest"
	"baton/internal/lab/front"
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
	ct.MoveEveryNode(t, c, func(node *cluster.Node, moved network.Peer) http.HandlerFunc {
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

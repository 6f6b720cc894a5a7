package e2e

import (
	"sync/atomic"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/lies/front"
)

// A meddler handles one of bob's requests in a node's stead.
type meddler func(node *cluster.Node, x *front.Exchange)

// frontEveryNode moves each node to another port, and answers at its old one. It
// returns the place for a meddler, which is empty at first.
func frontEveryNode(t *testing.T, c *cluster.Cluster) *atomic.Pointer[meddler] {
	var current atomic.Pointer[meddler]
	ct.FrontEveryNode(t, c, func(node *cluster.Node, x *front.Exchange) {
		if meddle := current.Load(); meddle != nil && x.From.String() == c.User("bob").ID {
			(*meddle)(node, x)
		} else {
			x.Pass()
		}
	})
	return &current
}

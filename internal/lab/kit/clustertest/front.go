package clustertest

import (
	"sync"
	"testing"

	"baton/internal/lab/cluster"
	"baton/internal/lab/lies/front"
	"baton/internal/storage/nodedir"
)

const hiddenPort = 7300

// FrontEveryNode restarts each node on another port, and has handle take what
// comes to its old one.
func FrontEveryNode(t *testing.T, c *cluster.Cluster, handle func(node *cluster.Node, x *front.Exchange)) {
	Front(t, c, c.Nodes(), func(node *cluster.Node, f *front.Front) { f.OnAny(func(x *front.Exchange) { handle(node, x) }) })
}

// Front restarts nodes on other ports, behind fronts to which equip gives their hooks.
func Front(t *testing.T, c *cluster.Cluster, nodes []*cluster.Node, equip func(*cluster.Node, *front.Front)) {
	callers := front.NewCallers(c.Dir)
	t.Cleanup(callers.Close)
	var servers sync.WaitGroup
	t.Cleanup(servers.Wait)
	for _, node := range nodes {
		Check(t, node.Kill())
		settings := Must(nodedir.Inspect(node.Dir))(t)
		f := Must(front.Listen(t.Context(), callers, settings.Key, node.Addr))(t)
		if node.Host != nil { // in fake time
			f.Node.Addr = node.Host.Addr(hiddenPort)
		}
		settings.Listen = f.Node.Addr
		Check(t, settings.Save())
		equip(node, f)
		servers.Go(func() { _ = f.Serve(t.Context()) })
		public := node.Addr
		node.Addr = settings.Listen // Restart waits for this port to open
		Check(t, node.Restart(t.Context()))
		node.Addr = public
	}
}

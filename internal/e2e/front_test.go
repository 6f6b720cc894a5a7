package e2e

import (
	"io"
	"log/slog"
	"maps"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"baton/internal/core/network"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/clustertest"
	"baton/internal/mech/home"
	"baton/internal/mech/nodedir"
	"baton/internal/mech/transport"
)

// A meddler handles one of bob's requests in a node's stead. pass has the node
// itself answer, with the reply's body going through w.
type meddler func(node *cluster.Node, w http.ResponseWriter, r *http.Request, pass func(w http.ResponseWriter))

// frontEveryNode moves each node to another port, and answers at its old one. It
// returns the place for a meddler, which is empty at first.
func frontEveryNode(t *testing.T, c *cluster.Cluster) *atomic.Pointer[meddler] {
	bob, relay := ct.Must(home.Open(c.User("bob").Home))(t).Key, newTap(t, c)
	var current atomic.Pointer[meddler]
	moveEveryNode(t, c, func(node *cluster.Node, moved network.Peer) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			pass := func(w http.ResponseWriter) {
				reply, err := relay.call(r.Context(), moved, r)
				if err != nil {
					transport.Refuse(w, err)
					return
				}
				defer reply.Body.Close()
				maps.Copy(w.Header(), reply.Header)
				_, _ = io.Copy(w, reply.Body)
			}
			if meddle := current.Load(); meddle != nil && transport.Caller(r) == bob.ID() {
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
		front := ct.Must(transport.Listen(t.Context(), node.Addr))(t)
		settings := ct.Must(nodedir.Inspect(node.Dir))(t)
		settings.Listen = sparePort(t)
		ct.Check(t, settings.Save())
		server := transport.Server{
			Key: settings.Key, Link: &transport.Link{}, MaxConns: 1000, Log: slog.New(slog.DiscardHandler),
			Handler: handler(node, network.Peer{ID: settings.Key.ID(), Addr: settings.Listen}),
		}
		servers.Go(func() { _ = server.Serve(t.Context(), front) })
		public := node.Addr
		node.Addr = settings.Listen // Restart waits for this port to open
		ct.Check(t, node.Restart(t.Context()))
		node.Addr = public
	}
}

// A rewriter changes a reply's body on its way.
type rewriter struct {
	http.ResponseWriter
	write func(p []byte) (int, error)
}

func (r rewriter) Write(p []byte) (int, error) { return r.write(p) }

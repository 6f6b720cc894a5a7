package e2e

import (
	"bytes"
	"context"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httputil"
	"sync"
	"testing"

	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/clustertest"
	"baton/internal/mech/home"
	"baton/internal/mech/nodedir"
	"baton/internal/mech/transport"
)

// A tap records all that a cluster's nodes hear and answer, as it is inside TLS.
// It can, because the test owns every key of the cluster.
type tap struct {
	callers map[identity.ID]*transport.Client

	mu   sync.Mutex
	seen []byte
}

func tapEveryNode(t *testing.T, c *cluster.Cluster) *tap {
	tap := newTap(t, c)
	moveEveryNode(t, c, func(_ *cluster.Node, moved network.Peer) http.HandlerFunc { return tap.forwardTo(moved) })
	return tap
}

// newTap returns a tap that can call as alice, bob or any node.
func newTap(t *testing.T, c *cluster.Cluster) *tap {
	tap := &tap{callers: map[identity.ID]*transport.Client{}}
	keys := []*identity.Key{ct.Must(home.Open(c.User("alice").Home))(t).Key, ct.Must(home.Open(c.User("bob").Home))(t).Key}
	for _, node := range c.Nodes() {
		keys = append(keys, ct.Must(nodedir.Inspect(node.Dir))(t).Key)
	}
	for _, key := range keys {
		tap.callers[key.ID()] = transport.NewClient(key, &transport.Link{})
		t.Cleanup(tap.callers[key.ID()].Close)
	}
	return tap
}

func sparePort(t *testing.T) string {
	listener := ct.Must(net.Listen("tcp", "127.0.0.1:0"))(t)
	defer listener.Close()
	return listener.Addr().String()
}

func (tap *tap) forwardTo(node network.Peer) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		request, err := httputil.DumpRequest(r, true)
		tap.record(request)
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		reply, err := tap.call(r.Context(), node, r)
		if err != nil {
			tap.record([]byte(err.Error()))
			transport.Refuse(w, err)
			return
		}
		defer reply.Body.Close()
		answer, err := httputil.DumpResponse(reply, true)
		tap.record(answer)
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		maps.Copy(w.Header(), reply.Header)
		_, _ = io.Copy(w, reply.Body)
	}
}

func (tap *tap) call(ctx context.Context, node network.Peer, r *http.Request) (*http.Response, error) {
	body, err := io.ReadAll(r.Body)
	if err != nil {
		return nil, err
	}
	onward, err := transport.NewRequest(ctx, r.Method, node, r.URL.RequestURI(), bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	maps.Copy(onward.Header, r.Header)
	return tap.callers[transport.Caller(r)].Send(onward)
}

func (tap *tap) record(data []byte) {
	tap.mu.Lock()
	defer tap.mu.Unlock()
	tap.seen = append(tap.seen, data...)
}

func (tap *tap) contents() []byte {
	tap.mu.Lock()
	defer tap.mu.Unlock()
	return tap.seen
}

package e2e

import (
	"io"
	"maps"
	"net/http"
	"net/http/httputil"
	"sync"
	"testing"

	"baton/internal/core/network"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/clustertest"
	"baton/internal/lab/front"
	"baton/internal/mech/transport"
)

// A tap records all that a cluster's nodes hear and answer, as it is inside TLS.
// It can, because the test owns every key of the cluster.
type tap struct {
	callers *front.Callers

	mu   sync.Mutex
	seen []byte
}

func tapEveryNode(t *testing.T, c *cluster.Cluster) *tap {
	tap := &tap{callers: front.NewCallers(c.Dir)}
	t.Cleanup(tap.callers.Close)
	ct.MoveEveryNode(t, c, func(_ *cluster.Node, moved network.Peer) http.HandlerFunc { return tap.forwardTo(moved) })
	return tap
}

func (tap *tap) forwardTo(node network.Peer) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		request, err := httputil.DumpRequest(r, true)
		tap.record(request)
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		reply, err := tap.callers.Send(node, r)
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

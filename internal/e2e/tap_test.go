package e2e

import (
	"sync"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/lies/front"
)

// A tap records all that a cluster's nodes hear and answer, as it is inside TLS.
// It can, because the test owns every key of the cluster.
type tap struct {
	mu   sync.Mutex
	seen []byte
}

func tapEveryNode(t *testing.T, c *cluster.Cluster) *tap {
	tap := new(tap)
	ct.FrontEveryNode(t, c, func(_ *cluster.Node, x *front.Exchange) { x.PassAndRecord(tap.record) })
	return tap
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

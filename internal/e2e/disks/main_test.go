// Package disks tests what becomes of data on disks that fail, are absent, or hold damaged files.
package disks

import (
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

const stepTimeout = 2 * time.Minute

func TestMain(m *testing.M) { ct.Main(m) }

// send has alice send path to bob, and returns the delivery.
func send(t *testing.T, c *cluster.Cluster, path string, flags ...string) string {
	t.Helper()
	return ct.Must(c.User("alice").Send(t.Context(), path, "bob", append(flags, "--timeout", stepTimeout.String())...))(t).Delivery
}

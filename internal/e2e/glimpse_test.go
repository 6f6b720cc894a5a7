package e2e

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

// Bob begins on the word of the only record node that is up, and is revoked before he hears a quorum.
func TestAReceiveThatBeginsOnOneNodesWordWritesNothing(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3, Users: []string{"alice", "bob", "carol"}})
	path, _ := ct.Package(t, 0, 100_000, 1)
	sent := ct.Must(c.User("alice").Send(t.Context(), path, "bob,carol"))(t)
	first, others := c.Records()[0], c.Records()[1:]
	ct.Check(t, others[0].Kill()) // so that the next read leaves the first node with the whole record
	ct.Check(t, c.User("bob").Run(t.Context(), "status", sent.Delivery, "--node", first.Addr).Err())
	for _, node := range others[1:] {
		ct.Check(t, node.Kill())
	}

	out := filepath.Join(t.TempDir(), "out")
	run := c.User("bob").Start(t.Context(), "receive", sent.Delivery, "--out", out)
	ct.Eventually(t, time.Minute, func() error {
		return ct.Want("bob has begun: "+run.Stderr(), strings.Contains(run.Stderr(), "file list"), true)
	})
	ct.Check(t, run.Signal(cluster.Pause))
	for _, node := range others {
		ct.Check(t, node.Restart(t.Context()))
	}
	ct.Check(t, c.User("alice").Run(t.Context(), "revoke", sent.Delivery, "--to", "bob").Err())
	ct.Check(t, run.Signal(cluster.Resume))
	ct.Fails(t, run.Wait(), 3, "revoked")
	if _, err := os.Stat(out); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the destination was made: %v", err)
	}
}

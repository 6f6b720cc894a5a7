package disks

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/clustertest"
)

// startReceiving returns a slow receive once it has a hidden folder for its partial data.
func startReceiving(t *testing.T, user *cluster.User, id, out string) (running *cluster.Process, partial string) {
	t.Helper()
	running = user.Start(t.Context(), "receive", id, "--out", out, "--limit", "1MB")
	var found []string
	ct.Eventually(t, patience, func() error {
		found, _ = filepath.Glob(filepath.Join(out, ".baton-*.partial", "state"))
		return ct.Want("the hidden folders", len(found), 1)
	})
	return running, filepath.Dir(found[0])
}

func TestAReceiveThatCannotGoOnNamesItsPartialData(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3, Records: 1, TimeScale: 60})
	alice, bob := c.User("alice"), c.User("bob")
	for seed, end := range [][]string{{"cancel"}, {"revoke", "--to", "bob"}} {
		path, _ := ct.Package(t, 0, 40<<20, uint64(seed))
		id, out := send(t, c, path), t.TempDir()
		running, partial := startReceiving(t, bob, id, out)
		if end[0] == "revoke" {
			running.Kill()
		}
		ct.Check(t, alice.Run(t.Context(), append(end, id)...).Err())
		if end[0] == "cancel" {
			ct.Fails(t, running.Wait(), 3, partial, "can be deleted")
		}
		ct.Fails(t, bob.Run(t.Context(), "receive", id, "--out", out), 3, partial, "can be deleted")
		ct.Check(t, os.RemoveAll(partial))
		run := bob.Run(t.Context(), "receive", id, "--out", out)
		if ct.Fails(t, run, 3); strings.Contains(run.Stderr, partial) {
			t.Errorf("a folder that is gone is named: %s", run.Stderr)
		}
	}
}

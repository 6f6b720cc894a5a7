package disks

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

// startReceiving returns a slow receive once it has a hidden folder for its partial data.
func startReceiving(t *testing.T, user *cluster.User, id, out string) (running *cluster.Process, partial string) {
	t.Helper()
	running = user.Start(t.Context(), "receive", id, "--out", out, "--limit", "1MB")
	return running, awaitPartial(t, out)
}

func awaitPartial(t *testing.T, out string) string {
	t.Helper()
	var found []string
	ct.Eventually(t, stepTimeout, func() error {
		found, _ = filepath.Glob(filepath.Join(out, ".baton-*.partial", "state"))
		return ct.Want("the hidden folders", len(found), 1)
	})
	return filepath.Dir(found[0])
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

func TestAReceiveThatFindsTheDataLostNamesItsPartialData(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 1, Records: 1})
	path, _ := ct.Package(t, 0, 40<<20, 7)
	id, bob, out := send(t, c, path, "--copies", "1"), c.User("bob"), t.TempDir()
	running, partial := startReceiving(t, bob, id, out)
	running.Kill()
	relay := c.Relays()[0]
	ct.Check(t, relay.Kill())
	for _, file := range relay.SignedLots() {
		edit(t, file, func(p []byte) []byte { p[len(p)-5000]++; return p })
	}
	ct.Check(t, relay.Restart(t.Context()))
	ct.Fails(t, bob.Run(t.Context(), "receive", id, "--out", out, "--timeout", stepTimeout.String()), 4, partial, "can be deleted")
}

func TestAWatchKeepsPartialDataOnlyWhileItsDeliveryMayReturn(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3, Records: 1})
	path, _ := ct.Package(t, 0, 40<<20, 8)
	id, bob, out := send(t, c, path), c.User("bob"), t.TempDir()
	watch := []string{"watch", "--from", "alice", "--out", out, "--once", "--limit", "1MB"}
	running := bob.Start(t.Context(), watch...)
	partial := awaitPartial(t, filepath.Join(out, "*"))
	running.Kill()
	ct.Check(t, c.User("alice").Run(t.Context(), "revoke", id, "--to", "bob").Err())
	ct.Fails(t, bob.Run(t.Context(), watch...), 0, partial, "can be deleted")
	ct.Check(t, c.User("alice").Run(t.Context(), "cancel", id).Err())
	ct.Check(t, bob.Run(t.Context(), watch...).Err())
	ct.Check(t, ct.Want("what is left in the folder", len(ct.Must(os.ReadDir(out))(t)), 0))
}

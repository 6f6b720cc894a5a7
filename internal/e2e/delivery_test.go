package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/statement"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/rig"
)

func TestFolderArrivesAfterSenderAndTwoRelaysAreGone(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 8, Records: 5, Users: []string{"alice", "bob", "carol"}})
	alice := c.User("alice")
	const size = 300_000_000
	source, want := ct.Package(t, 200, size, 1)

	sent := ct.Must(alice.Send(t.Context(), source, "bob,carol", "--keep", "0", "--timeout", "2m"))(t)
	if sent.Bytes != size || sent.Copies != 3 || sent.SentBytes < size || sent.SentBytes > size*1.12 {
		t.Errorf("handed off %d bytes in %d copies by sending %d", sent.Bytes, sent.Copies, sent.SentBytes)
	}
	held := ct.Must(c.User("bob").Custody(t.Context(), sent.Delivery))(t)
	if held.MinCopies < 3 || held.Lots == 0 {
		t.Errorf("custody at the handoff: %+v", held)
	}
	ct.Check(t, os.RemoveAll(source))
	ct.Check(t, os.RemoveAll(alice.Home))
	for _, relay := range c.Fullest(2) {
		ct.Check(t, relay.Kill())
	}

	for _, user := range []*cluster.User{c.User("bob"), c.User("carol")} {
		got := ct.Receive(t, user, sent.Delivery, want)
		ct.Check(t, ct.Want("the received root", got.Root, sent.Root))
		for _, node := range c.Records() {
			status := ct.Must(user.Status(t.Context(), sent.Delivery, "--node", node.Addr))(t)
			ct.Check(t, ct.Want("the state on "+node.Name, status.Of(user), "complete"))
		}
	}
	status := ct.Must(c.User("bob").Status(t.Context(), sent.Root[:10]))(t)
	ct.Check(t, ct.Want("the delivery's state", status.State, "delivered"))
	ct.Check(t, ct.Want("crashed nodes", len(c.Crashed()), 0))
}

// The benchmark is the check here, at the smallest size for which the bound on
// the upload is promised.
func TestUploadAndMemoryStayWithinBounds(t *testing.T) {
	t.Parallel()
	config := rig.Bench{Bytes: 100_000_000, Files: 1, Relays: 8, Deliveries: 1, Recipients: 1, Seed: 2}
	// Full sizes show what grows with them, and need more disk and time than CI has. Set this before a
	// release. See journal/quick-and-long-tests.md.
	if os.Getenv("BATON_TEST_LARGE") != "" {
		config.Bytes = 5_000_000_000 // it needs 22 GB of disk
	}
	ct.Reserve(t, 13)
	stage := rig.Stage{Say: func(step string) { t.Log(step) }}
	stage.Baton, stage.Dir = ct.Binary(t), t.TempDir()
	report := ct.Must(config.Run(t.Context(), stage))(t)
	t.Logf("%+v", report)
	if ratio := float64(report.SentBytes) / float64(config.Bytes); ratio < 1 || ratio > 1.12 {
		t.Errorf("the sender uploaded %.4f times the package", ratio)
	}
	if report.Sender.PeakBytes >= 512e6 || report.Recipient.PeakBytes >= 512e6 || report.RelayCost.PeakBytes >= 256e6 {
		t.Error("a process used too much memory")
	}
}

func TestProgressIsOnRecordInFewStatements(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 4})
	alice, bob := c.User("alice"), c.User("bob")
	source, want := ct.Package(t, 0, 40_000_000, 3)
	sent := ct.Must(alice.Send(t.Context(), source, "bob"))(t)
	ct.Check(t, ct.Want("bob's state", ct.Must(alice.Status(t.Context(), sent.Delivery))(t).Of(bob), "waiting"))

	out := t.TempDir()
	receiving := bob.Start(t.Context(), "receive", sent.Delivery, "--out", out, "--limit", "5MB")
	waiting := alice.Start(t.Context(), "status", sent.Delivery, "--wait", "--json")
	ct.Eventually(t, time.Minute, func() error {
		return ct.Want("bob's state", ct.Must(alice.Status(t.Context(), sent.Delivery))(t).Of(bob), "receiving")
	})
	ct.Check(t, receiving.Wait().Err())
	ct.Check(t, want.Check(filepath.Join(out, "master")))
	ct.Check(t, ct.Want("the awaited state", ct.Must(cluster.Last[cluster.Status](waiting.Wait()))(t).State, "delivered"))

	signed := recordOf(t, c, alice, sent.Delivery).Recipients[0].Statements
	const collectedAndComplete = 2
	if signed <= collectedAndComplete || signed > statement.ProgressSteps+collectedAndComplete {
		t.Errorf("bob has %d statements on record", signed)
	}
	if lines := strings.Count(receiving.Stderr(), "\n"); lines == 0 || lines > 30 || strings.ContainsAny(receiving.Stderr(), "\r\x1b") {
		t.Errorf("progress in a log should be a few plain lines:\n%s", receiving.Stderr())
	}
}

// recordOf returns the record that the record nodes prove to user.
func recordOf(t *testing.T, c *cluster.Cluster, user *cluster.User, delivery string) *record.Record {
	t.Helper()
	path := filepath.Join(t.TempDir(), "proof")
	ct.Check(t, user.Run(t.Context(), "proof", delivery, "--out", path).Err())
	return ct.Must(record.VerifyProof(ct.Must(os.ReadFile(path))(t), publicFileOf(t, c)))(t)
}

func publicFileOf(t *testing.T, c *cluster.Cluster) *network.Network {
	t.Helper()
	return ct.Must(network.Parse(ct.Must(os.ReadFile(c.NetworkFile))(t)))(t)
}

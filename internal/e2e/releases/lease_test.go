package releases

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"baton"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/record"
	"baton/internal/home"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/memnet"
	"baton/internal/lab/kit/treetest"
	"baton/internal/lab/lies/front"
	"baton/internal/remote/quorum"
)

func copyOf(t *testing.T, user *cluster.User) *cluster.User {
	t.Helper()
	other := &cluster.User{Home: filepath.Join(t.TempDir(), "home"), Binary: user.Binary, Host: cluster.NewHost()}
	ct.Check(t, os.CopyFS(other.Home, os.DirFS(user.Home)))
	return other
}

func TestAReceiveHasALeaseBeforeItHasTheFileList(t *testing.T) {
	t.Parallel()
	t.Run("at once", func(t *testing.T) { isLeasedAfter(t, 1e5, 100*time.Millisecond) })
	t.Run("for a tiny package too", func(t *testing.T) { isLeasedAfter(t, 1000, 100*time.Millisecond) })
}

func TestAFinishedDownloadHoldsNoData(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"the first", "a second one", "a part"} {
		t.Run(kind, func(t *testing.T) {
			onStage(t, func(t *testing.T, s stage) {
				source, bob := treetest.Write(t, t.TempDir(), map[string]string{"a": strings.Repeat("picture", 100), "b": "sound"}), s.User("bob")
				id := ct.Must(s.alice.Send(t.Context(), source, "bob"))(t).Delivery
				receive, end := []string{"receive", id, "--out", t.TempDir()}, []string{"expire", id, "--keep", "0"}
				switch kind {
				case "a second one":
					ct.Must(bob.Receive(t.Context(), id, t.TempDir()))(t)
				case "a part":
					receive, end = append(receive, "--only", "b"), []string{"expire", id, "--expires", "1s"}
				}
				ct.Check(t, bob.Run(t.Context(), receive...).Err())
				ct.Check(t, s.alice.Run(t.Context(), end...).Err())
				time.Sleep(5 * time.Second)
				ct.Check(t, ct.Want("released", s.status(id).Released, true))
			})
		})
	}
}

func TestADownloadThatIsCutShortKeepsItsLease(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		const timeScale = 30
		s := newStage(t, timeScale)
		source, manifest := ct.Package(t, 0, 5e6, 1)
		id, bob := ct.Must(s.alice.Send(t.Context(), source, "bob", "--keep", "0"))(t).Delivery, s.User("bob")
		slow := bob.Start(t.Context(), "receive", id, "--out", t.TempDir(), "--limit", "100kB")
		time.Sleep(5 * time.Second)
		slow.Kill()
		stopped := time.Now()
		ct.Receive(t, bob, id, manifest)
		time.Sleep(time.Until(stopped.Add(30 * time.Minute / timeScale)))
		ct.Check(t, ct.Want("released within the lease", s.status(id).Released, false))
		ct.AwaitRelease(t, s.alice, id)
	})
}

func TestAReceiveEndsTheLeaseUnderWhichItWasQueued(t *testing.T) {
	onStage(t, func(t *testing.T, s stage) {
		source, manifest := ct.Package(t, 0, 1e5, 1)
		id, bob := ct.Must(s.alice.Send(t.Context(), source, "bob", "--keep", "0"))(t).Delivery, s.User("bob")
		queued, turn := context.WithTimeout(bob.Context(t.Context()), 5*time.Second)
		defer turn()
		var held baton.DeliveryID
		ct.Check(t, held.UnmarshalText([]byte(id)))
		ct.Client(t, bob).Hold(queued, held)
		ct.Receive(t, bob, id, manifest)
		time.Sleep(5 * time.Second)
		ct.Check(t, ct.Want("released", s.status(id).Released, true))
	})
}

// Bob's renewals reach three nodes, which is no quorum, but too many for a release.
func TestAQueuedDownloadKeepsItsDataWhileItCannotReadTheRecord(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		const timeScale = 60
		s := newStage(t, timeScale)
		id, manifest := s.send("--to", "bob", "--expires", "10s")
		bob := s.User("bob")
		var held baton.DeliveryID
		ct.Check(t, held.UnmarshalText([]byte(id)))
		queued, turn := context.WithCancel(bob.Context(t.Context()))
		var holding sync.WaitGroup
		client := ct.Client(t, bob)
		holding.Go(func() { client.Hold(queued, held) })
		time.Sleep(2 * time.Second)
		for _, node := range s.Records()[:2] {
			node.Host.SetFirewall(func(caller *memnet.Host) memnet.Verdict {
				return map[*memnet.Host]memnet.Verdict{bob.Host: memnet.Reject}[caller]
			})
			ct.Check(t, node.Restart(t.Context())) // which ends the connections that were open
		}
		time.Sleep(3 * ct.Lease / timeScale)
		released := s.status(id).Released
		for _, node := range s.Records() {
			node.Host.SetFirewall(nil)
		}
		turn()
		holding.Wait()
		ct.Check(t, ct.Want("released", released, false))
		ct.Receive(t, bob, id, manifest)
	})
}

func TestWithKeep0NoKeyIsCollectedWithoutALease(t *testing.T) {
	onStage(t, func(t *testing.T, s stage) {
		sent, _ := s.send("--to", "bob", "--keep", "0")
		alice, id := ct.Must(home.Open(s.alice.Home))(t), delivery.ID(ct.Must(digest.Parse(sent))(t))
		client := front.NewClient(alice.Key)
		defer client.Close()
		records, bob := quorum.New(alice.Network, alice.Key, client), s.User("bob")
		bob.Host.SetLine(memnet.Line{Delay: 100 * time.Millisecond})
		receiving := bob.Start(t.Context(), "receive", sent, "--out", t.TempDir())
		var line record.Recipient
		for deadline := time.Now().Add(time.Minute); line.Statements == 0 && time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
			line = ct.Must(records.Read(s.alice.Context(t.Context()), id))(t).Recipients[0]
		}
		ct.Check(t, ct.Want("his lease is on record alone", line.Statements == 1 && !line.Collected, true))
		ct.Check(t, receiving.Wait().Err())
	})
}

// isLeasedAfter has a second receive with Bob's key sign, a pause after a first one began that reaches no relay yet.
func isLeasedAfter(t *testing.T, bytes int64, pause time.Duration) {
	onStage(t, func(t *testing.T, s stage) {
		source, manifest := ct.Package(t, 0, bytes, 1)
		id := ct.Must(s.alice.Send(t.Context(), source, "bob", "--keep", "0"))(t).Delivery
		bob := s.User("bob")
		other, opens := copyOf(t, bob), time.Now().Add(10*time.Second)
		for _, relay := range s.Relays() {
			relay.Host.SetFirewall(func(caller *memnet.Host) memnet.Verdict {
				return map[bool]memnet.Verdict{true: memnet.Drop}[caller == bob.Host && time.Now().Before(opens)]
			})
		}
		slow := bob.Start(t.Context(), "receive", id, "--out", t.TempDir())
		time.Sleep(pause)
		ct.Receive(t, other, id, manifest)
		ct.Check(t, slow.Wait().Err())
	})
}

// Bob's slow download outlasts a lease. Meanwhile a quick one with his key signs the last receipt.
func TestAReceiptEndsNoOtherDownloadOfItsKey(t *testing.T) {
	t.Parallel()
	for name, copied := range map[string]bool{"in the same home": false, "in a copy of the home": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ct.InFakeTime(t, func(t *testing.T) {
				s := newStage(t, 1)
				bob, other := s.User("bob"), s.User("bob")
				if copied {
					other = copyOf(t, bob)
				}
				source, manifest := ct.Package(t, 0, 60e6, 1)
				id, out := ct.Must(s.alice.Send(t.Context(), source, "bob", "--keep", "0"))(t).Delivery, t.TempDir()
				slow := bob.Start(t.Context(), "receive", id, "--out", out, "--limit", "20kB")
				time.Sleep(30 * time.Second)
				ct.Receive(t, other, id, manifest)
				signed := time.Now()
				ct.Check(t, slow.Wait().Err())
				ct.Check(t, manifest.Check(filepath.Join(out, filepath.Base(source))))
				ct.Check(t, ct.Want("whether it had to renew its lease", time.Since(signed) > ct.Lease, true))

				time.Sleep(5 * time.Second)
				ct.Check(t, ct.Want("released once both have finished", s.status(id).Released, true))
			})
		})
	}
}

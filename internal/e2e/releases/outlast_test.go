package releases

import (
	"path/filepath"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/treetest"
)

// smallStage has one relay, so its sends need --copies 1.
func smallStage(t *testing.T, timeScale int) stage {
	c := ct.Start(t, cluster.Options{Relays: 1, Records: 1, TimeScale: timeScale})
	return stage{c, t, c.User("alice")}
}

// A failure's number is far above those that the slow download goes on with. The outage is longer than a lease.
func TestALeaseOutlastsAFailureOfItsKeyAndAnOutage(t *testing.T) {
	t.Parallel()
	const timeScale = 30
	const lease = ct.Lease / timeScale
	for name, terms := range map[string][]string{"after the last receipt": {"--keep", "0"}, "after the expiry": {"--expires", "20s"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ct.InFakeTime(t, func(t *testing.T) {
				s := smallStage(t, timeScale)
				bob, other := s.User("bob"), copyOf(t, s.User("bob"))
				source, manifest := ct.Package(t, 0, 9e6, 1)
				id, out := ct.Must(s.alice.Send(t.Context(), source, "bob", append(terms, "--copies", "1")...))(t).Delivery, t.TempDir()
				slow := bob.Start(t.Context(), "receive", id, "--out", out, "--limit", "20kB")
				time.Sleep(10 * time.Second)
				ct.Fails(t, other.Run(t.Context(), "receive", id, "--out", filepath.Join(treetest.Write(t, t.TempDir(), treetest.Files{"file": ""}), "file")), 5)
				ct.Receive(t, other, id, manifest)

				time.Sleep(lease * 3 / 2)
				ct.Check(t, s.Records()[0].Kill())
				time.Sleep(lease * 3 / 2)
				ct.Check(t, s.Records()[0].Start())
				back := time.Now()
				ct.Check(t, slow.Wait().Err())
				ct.Check(t, ct.Want("whether it went on for a lease after the outage", time.Since(back) > lease, true))
				ct.Check(t, manifest.Check(filepath.Join(out, filepath.Base(source))))
				time.Sleep(lease * 3 / 2)
				ct.Check(t, ct.Want("released", s.status(id).Released, true))
			})
		})
	}
}

// Bob takes each queued delivery by hand, the first ones before the watch would sign for a mere wait.
func TestAReceiveByHandEndsNoLeaseInAWatchsQueue(t *testing.T) {
	t.Parallel()
	const queued = 20
	ct.InFakeTime(t, func(t *testing.T) {
		s := smallStage(t, 1)
		bob, out := s.User("bob"), t.TempDir()
		large, _ := ct.Package(t, 0, 6e6, 1)
		first := ct.Must(s.alice.Send(t.Context(), large, "bob", "--copies", "1"))(t).Delivery
		time.Sleep(2 * time.Second) // the oldest goes first
		var ids []string
		for range queued {
			id, _ := s.send("--to", "bob", "--keep", "0", "--copies", "1", "--again")
			ids = append(ids, id)
		}
		watch := bob.Start(t.Context(), "watch", "--from", "alice", "--out", out, "--limit", "30kB")
		defer watch.Kill()
		ct.Eventually(t, time.Minute, func() error { return ct.Want("Bob's state", s.status(first).Of(bob), "receiving") })
		for _, id := range ids {
			ct.Must(bob.Receive(t.Context(), id, t.TempDir()))(t)
		}
		time.Sleep(30 * time.Second)
		for _, id := range ids {
			ct.Check(t, ct.Want("released while it is queued", s.status(id).Released, false))
		}
		s.edit("cancel", first)
		ct.Eventually(t, 5*time.Minute, func() error {
			return ct.Want("the packages that the watch has", len(ct.Must(filepath.Glob(filepath.Join(out, "*", "master")))(t)), queued)
		})
	})
}

func TestACancelWaitsForNoLease(t *testing.T) {
	onStage(t, func(t *testing.T, s stage) {
		source, _ := ct.Package(t, 0, 2e6, 1)
		id, bob := ct.Must(s.alice.Send(t.Context(), source, "bob", "--keep", "0"))(t).Delivery, s.User("bob")
		slow := bob.Start(t.Context(), "receive", id, "--out", t.TempDir(), "--limit", "20kB")
		defer slow.Kill()
		ct.Eventually(t, time.Minute, func() error { return ct.Want("Bob's state", s.status(id).Of(bob), "receiving") })
		s.edit("cancel", id)
		ct.Eventually(t, time.Minute, func() error { return ct.Want("released", s.status(id).Released, true) })
	})
}

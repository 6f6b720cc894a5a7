package versions

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

// An end brings the first version to its end, as far as its own record goes. It was sent to bob with --keep 0.
type end struct {
	state string
	begin func(r *reel, first string)
}

var ends = map[string]end{
	"cancelled": {"cancelled", func(r *reel, first string) { r.run(r.alice, "cancel", first) }},
	"expired":   {"expired", func(r *reel, first string) { r.run(r.alice, "expire", first, "--expires", "1s") }},
	"delivered": {"delivered", func(r *reel, first string) { r.run(r.bob, "receive", first, "--out", r.TempDir()) }},
}

func (e end) reach(r *reel, first string) {
	e.begin(r, first)
	r.await("the first version has ended", func() bool { return r.status(first).State == e.state })
}

func TestTheEarlierVersionEndsAtEveryStage(t *testing.T) {
	c := start(t, cluster.Options{Relays: 4, TimeScale: 60})
	for name, e := range ends {
		for _, stage := range []string{"before", "at the start", "during the upload", "after the handoff"} {
			t.Run(name+" "+stage, func(t *testing.T) {
				t.Parallel()
				r := newReel(t, c, 40, 100_000)
				first := r.send("--to", "bob", "--keep", "0").Delivery
				r.recut()
				line := []string{"--json", "send", r.path, "--replaces", first, "--to", "bob,carol", "--keep", "0", "--timeout", patience.String()}
				switch stage {
				case "before":
					e.reach(r, first)
					r.await("the first version is deleted", func() bool { return !r.stored(first) })
				case "during the upload":
					line = append(line, "--limit", "300kB")
				}
				sending := r.alice.Start(t.Context(), line...)
				switch stage {
				case "during the upload":
					r.awaitUploadOf(first)
				case "after the handoff":
					<-sending.Done()
				}
				if stage != "before" {
					e.reach(r, first)
				}
				second := ct.Must(cluster.Last[result](sending.Wait()))(t)
				ct.Check(t, ct.Want("replaced by", r.run(r.bob, "status", first).ReplacedBy, second.Delivery))
				time.Sleep(time.Second) // in which a release would have reached the relays
				r.receive(r.c.User("carol"), second.Delivery, t.TempDir())
				if name != "delivered" {
					ct.Fails(t, r.try(r.bob, "receive", first, "--out", t.TempDir()), 3)
				}
				r.receive(r.bob, second.Delivery, t.TempDir())
				r.await("both are deleted", func() bool { return !r.stored(first) && !r.stored(second.Delivery) })
				ct.Check(t, ct.Want("the first version", r.status(first).State, e.state))
			})
		}
	}
}

func TestCancelNamesWhatStays(t *testing.T) {
	r := newReel(t, start(t, cluster.Options{Relays: 3, TimeScale: 60}), 40, 100_000)
	first := r.send("--to", "bob").Delivery
	r.recut()
	second := r.send("--replaces", first).Delivery
	r.says(r.run(r.alice, "cancel", first), "stays on the relays", second[:12])
	r.render(frame(0))
	third := r.send("--replaces", second)
	r.atMost("uploaded", third.SentBytes, third.Bytes/2)
	r.says(r.run(r.alice, "cancel", second), "stays on the relays", third.Delivery[:12])
	for _, node := range r.c.Nodes() {
		ct.Check(t, node.Restart(t.Context()))
	}
	r.receive(r.bob, third.Delivery, t.TempDir())
	r.run(r.alice, "cancel", third.Delivery)
	r.await("all are deleted", func() bool { return !r.stored(first) && !r.stored(second) && !r.stored(third.Delivery) })
}

func TestAVersionOfOneThatIsDeletedIsUploadedWhole(t *testing.T) {
	r, out := newReel(t, start(t, cluster.Options{Relays: 3, TimeScale: 60}), 40, 100_000), t.TempDir()
	first := r.send("--to", "bob", "--keep", "0").Delivery
	r.receive(r.bob, first, out)
	r.await("the first version is deleted", func() bool { return !r.stored(first) })
	ct.Must(r.bob.Inbox(t.Context()))(t) // which the home then remembers
	r.recut()
	second := r.send("--replaces", first)
	r.says(second, "everything is uploaded")
	inbox := ct.Must(cluster.Lines[result](r.try(r.bob, "inbox")))(t)
	ct.Check(t, ct.Want("replaced by", inbox[0].ReplacedBy, second.Delivery))
	r.changes(r.receive(r.bob, second.Delivery, out, "--overwrite"), recutChanges)
	r.await("a send deletes the first version's index", func() bool {
		r.send("--to", "carol", "--again")
		_, err := os.Stat(filepath.Join(r.alice.Home, "work", "index", first))
		return err != nil
	})
	ct.Must(os.Stat(filepath.Join(r.alice.Home, "work", "index", r.send("--to", "carol").Delivery)))(t)
	ct.Fails(t, r.try(r.alice, "send", r.path, "--replaces", first, "--to", "carol"), 1, "replaced already", second.Delivery[:12])
}

func TestWhatLacksACopyIsUploadedAgain(t *testing.T) {
	r := newReel(t, start(t, cluster.Options{Relays: 8}), 100, 100_000)
	first := r.send("--to", "bob").Delivery
	ct.Check(t, r.c.Fullest(1)[0].Kill())
	r.recut()
	second := r.send("--replaces", first)
	r.says(second, "lack a copy")
	ct.Check(t, ct.Want("custody", r.run(r.alice, "custody", second.Delivery).Verdict, "safe"))
	for _, relay := range r.c.Fullest(3)[1:] {
		ct.Check(t, relay.Kill())
	}
	r.receive(r.bob, second.Delivery, t.TempDir())
}

// lose sends two versions, and then deletes every copy of those lots of the first that match a pattern.
func (r *reel) lose(lots string) (first, second string) {
	first = r.send("--to", "bob").Delivery
	r.recut()
	second = r.send("--replaces", first).Delivery
	for _, relay := range r.c.Relays() {
		ct.Check(r, relay.Kill())
		for _, file := range relay.Files(first + "-" + lots + "-*") {
			ct.Check(r, os.Remove(file))
		}
	}
	for _, relay := range r.c.Relays() {
		ct.Check(r, relay.Restart(r.Context()))
	}
	return first, second
}

func TestBorrowedPiecesAreRebuilt(t *testing.T) {
	r := newReel(t, start(t, cluster.Options{Relays: 3}), 100, 100_000)
	_, second := r.lose("[345]")
	ct.Check(t, ct.Want("custody", r.run(r.alice, "custody", second).Verdict, "endangered"))
	r.receive(r.bob, second, t.TempDir())
}

func TestTheLossOfBorrowedPiecesIsToldAndARerunMendsIt(t *testing.T) {
	r := newReel(t, start(t, cluster.Options{Relays: 3, TimeScale: 20}), 100, 100_000)
	first, second := r.lose("[12]?")
	r.await("lost", func() bool { return r.run(r.bob, "custody", second).Verdict == "lost" })
	ct.Fails(t, r.try(r.bob, "receive", second, "--out", t.TempDir()), 4, "earlier version")
	third := r.send("--replaces", first)
	ct.Check(t, ct.Want("replaces", third.Replaces, second))
	r.receive(r.bob, third.Delivery, t.TempDir())
}

package receiving

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/gofrs/flock"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/treetest"
)

func TestTheSenderSeesWhatTheRecipientLastKnew(t *testing.T) {
	s := newScene(t)
	s.play("parts add up", func(s scene) {
		files, out := treetest.Files{"notes.txt": "x"}, s.TempDir()
		for i := range 10 {
			files[fmt.Sprint(i, ".dpx")] = strings.Repeat("f", 100_000)
		}
		id := s.send(s.reel(files))
		ct.Check(s, s.receive(id, out, "--only", "[0-4].dpx").Err())
		s.wantSeen(id, "receiving", 45)
		ct.Check(s, s.receive(id, out, "--only", "[5-9].dpx").Err())
		s.wantSeen(id, "receiving", 95)
	})
	for name, old := range map[string]string{"before the key": "shorter", "after the key": "the old cut"} {
		s.play("a failure "+name, func(s scene) {
			id, out := s.send(s.reel(treetest.Files{"v.mov": "the new cut", "notes.txt": "x", "w.wav": "y"})), filepath.Dir(s.reel(treetest.Files{"v.mov": old}))
			ct.Fails(s, s.receive(id, out), 5, "v.mov")
			ct.Check(s, ct.Want("bob's state", ct.Must(s.alice.Status(s.Context(), id))(s).Of(s.bob), "failed"))
			ct.Check(s, s.receive(id, out, "--only", "notes.txt").Err())
			ct.Check(s, ct.Want("bob's state", ct.Must(s.alice.Status(s.Context(), id))(s).Of(s.bob), "receiving"))
		})
	}
}

func TestOneWhoIsRevokedAfterSigningFetchesNothingMore(t *testing.T) {
	s := newScene(t)
	source, _ := ct.Package(t, 0, 6_000_000, 1)
	id, out := s.send(source), t.TempDir()
	ct.Check(t, s.receive(id, t.TempDir()).Err())
	second := s.start(s.bob, "receive", id, "--out", out, "--limit", "50kB")
	ct.Eventually(t, stepTimeout, func() error { return ct.Want("it has begun", len(ct.Must(os.ReadDir(out))(t)), 1) })
	ct.Check(t, s.start(s.alice, "revoke", id, "--to", "bob").Wait().Err())
	ct.Fails(t, second.Wait(), 3, "revoked")
	ct.Fails(t, s.receive(id, t.TempDir()), 3, "revoked")
}

func TestOneWhoIsWithdrawnStopsReceiving(t *testing.T) {
	s := newScene(t)
	source, _ := ct.Package(t, 0, 6_000_000, 1)
	id := s.send(source)
	running := s.start(s.bob, "receive", id, "--out", t.TempDir(), "--limit", "100kB")
	s.awaitReceiving(id)
	ct.Check(t, s.start(s.Operator(), "network", "withdraw", "--dir", s.Dir, "bob").Wait().Err())
	ct.Fails(t, running.Wait(), 3, "withdrawn")
	ct.Fails(t, s.receive(id, t.TempDir()), 3, "withdrawn")
}

func TestHoldersThatAreOnlyPausedAreNoLoss(t *testing.T) {
	s := newScene(t)
	source, want := ct.Package(t, 0, 300_000, 1)
	id, first := s.send(source), s.Relays()
	later := ct.Must(s.AddRelays(t.Context(), 3))(t)
	for _, relay := range first {
		ct.Check(t, relay.Kill())
		ct.Eventually(t, stepTimeout, func() error {
			return ct.Want("copies", ct.Must(s.alice.Custody(t.Context(), id))(t).MinCopies, 3)
		})
	}
	for i, relay := range first {
		ct.Check(t, later[i].Pause())
		ct.Check(t, os.RemoveAll(filepath.Join(relay.Dir, "store")))
		ct.Check(t, s.start(s.Operator(), "relay", "restore", "--dir", relay.Dir).Wait().Err())
	}
	for _, relay := range first {
		ct.Check(t, relay.Restart(t.Context()))
	}
	out := t.TempDir()
	ct.Fails(t, s.receive(id, out, "--timeout", "30s"), 75, "silent or away")
	s.wantSeen(id, "receiving", 0)
	for _, relay := range later {
		ct.Check(t, relay.Resume())
	}
	ct.Receive(t, s.bob, id, want)
}

func TestALossIsToldThoughTheRecordNodesHaveRestarted(t *testing.T) {
	s := newScene(t)
	source, _ := ct.Package(t, 0, 300_000, 1)
	id := s.send(source)
	for _, relay := range s.Relays() {
		ct.Check(t, relay.Kill())
		for _, lot := range relay.SignedLots() {
			ct.Check(t, os.Remove(lot))
		}
		ct.Check(t, s.Operator().Run(t.Context(), "relay", "restore", "--dir", relay.Dir).Err())
	}
	for _, relay := range s.Relays() { // only now, or one would repair the other
		ct.Check(t, relay.Restart(t.Context()))
	}
	node := s.Records()[0]
	ct.Eventually(t, stepTimeout, func() error {
		_, err := os.Stat(filepath.Join(node.Dir, "store", "roster.cbor"))
		return err
	})
	ct.Check(t, node.Kill())
	ct.Check(t, node.Restart(t.Context()))
	ct.Fails(t, s.receive(id, t.TempDir()), 4, "can't be recovered")
}

func TestOneWhoIsRevokedWhileWaitingForTheFileListStops(t *testing.T) {
	s := newScene(t)
	source, _ := ct.Package(t, 0, 1000, 1)
	id := s.send(source)
	for _, relay := range s.Relays() {
		ct.Check(t, relay.Kill())
	}
	waiting := []*cluster.Process{s.start(s.bob, "receive", id, "--out", t.TempDir()), s.start(s.bob, "show", id)}
	for _, command := range waiting {
		ct.Eventually(t, stepTimeout, func() error { return ct.Want("it waits", strings.Contains(command.Stderr(), "no holder gives"), true) })
	}
	ct.Check(t, s.start(s.alice, "revoke", id, "--to", "bob").Wait().Err())
	for _, command := range waiting {
		ct.Fails(t, command.Wait(), 3, "revoked")
	}
}

// The lock holds the receive before its receipt, with nothing to download. Only progress outdates a failure.
func TestAReceiveThatOnlyChecksWhatIsThereSignsProgress(t *testing.T) {
	s := newScene(t)
	files := treetest.Files{"v.mov": "the cut"}
	id, there := s.send(s.reel(files)), s.reel(files)
	ct.Fails(t, s.receive(id, filepath.Dir(s.reel(treetest.Files{"v.mov": "in the way"}))), 5)
	lock := flock.New(there, flock.SetFlag(os.O_RDONLY))
	if err := lock.Lock(); err != nil {
		t.Skip("it needs to lock a folder:", err)
	}
	running := s.start(s.bob, "receive", id, "--out", filepath.Dir(there))
	ct.Eventually(t, stepTimeout, func() error {
		return ct.Want("it says why it waits", strings.Contains(running.Stderr(), "has locked"), true)
	})
	s.awaitReceiving(id)
	ct.Check(t, lock.Unlock())
	ct.Check(t, running.Wait().Err())
}

package disks

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/sample"
)

// A staleScene is a relay that holds a delivery, and a copy of its store that was made before, while it ran.
// Both have the lots of an earlier delivery, without which the relay would refuse the copy.
type staleScene struct {
	*cluster.Cluster
	t           *testing.T
	relay       *cluster.Node
	store, copy string
	earlier, id string
	want        sample.Manifest
	lots        int
}

func newStaleScene(t *testing.T, copies int) *staleScene {
	t.Parallel()
	s := &staleScene{Cluster: ct.Start(t, cluster.Options{Relays: copies, Records: 1, TimeScale: 60}), t: t}
	s.relay = s.Relays()[0]
	s.store, s.copy = filepath.Join(s.relay.Dir, "store"), filepath.Join(s.relay.Dir, "copy")
	path, _ := ct.Package(t, 0, 10_000, 5)
	s.earlier = send(t, s.Cluster, path, "--copies", strconv.Itoa(copies))
	ct.HoldStill(t, s.relay)
	ct.Check(t, errors.Join(os.CopyFS(s.copy, os.DirFS(s.store)), s.relay.Resume()))
	path, s.want = ct.Package(t, 0, 1_000_000, 6)
	s.id = send(t, s.Cluster, path, "--copies", strconv.Itoa(copies))
	s.lots = len(s.stored(s.id + "-*.lot"))
	if s.lots == 0 {
		t.Fatal("the relay has no lots")
	}
	return s
}

// stored lists the files in the relay's store, and leaves out the copy's.
func (s *staleScene) stored(pattern string) []string {
	return ct.Must(filepath.Glob(filepath.Join(s.store, "lots", pattern)))(s.t)
}

// wantRefusal starts the relay, and checks that every command names the cause and that nothing is written.
func (s *staleScene) wantRefusal() {
	s.t.Helper()
	const cause = "has none of its lots"
	before := s.stored("*")
	ctx, cancel := context.WithTimeout(s.t.Context(), stepTimeout)
	defer cancel()
	ct.Fails(s.t, s.Operator().Run(ctx, "relay", "run", "--dir", s.relay.Dir), 5, cause, "relay restore")
	ct.Fails(s.t, s.operate("relay", "status"), 5, cause)
	ct.Fails(s.t, s.operate("relay", "drain"), 5, cause)
	if run := s.operate("doctor"); run.Code == 0 || !strings.Contains(run.Stdout, cause) {
		s.t.Errorf("the doctor says:\n%s", run.Stdout)
	}
	if after := s.stored("*"); !slices.Equal(after, before) {
		s.t.Errorf("the folder had %v, and now has %v", before, after)
	}
}

// emptyCopy takes the earlier delivery's lots out of the copy.
func (s *staleScene) emptyCopy() { ct.Check(s.t, os.RemoveAll(filepath.Join(s.copy, "lots"))) }

func (s *staleScene) cancelEarlier() {
	ct.Check(s.t, s.User("alice").Run(s.t.Context(), "cancel", s.earlier).Err())
	ct.Eventually(s.t, stepTimeout, func() error { return ct.Want("the earlier lots", len(s.stored(s.earlier+"-*")), 0) })
}

// swap stops the relay, and exchanges a part of its store with that of the copy, as a mount would.
func (s *staleScene) swap(part string) {
	s.t.Helper()
	ct.Check(s.t, s.relay.Kill())
	here, there := filepath.Join(s.store, part), filepath.Join(s.copy, part)
	ct.Check(s.t, os.MkdirAll(there, 0o700))
	for _, move := range [][2]string{{here, here + ".aside"}, {there, here}, {here + ".aside", there}} {
		ct.Check(s.t, os.Rename(move[0], move[1]))
	}
}

func (s *staleScene) operate(args ...string) cluster.Result {
	return s.Operator().Run(s.t.Context(), append(args, "--dir", s.relay.Dir)...)
}

func (s *staleScene) restart() { ct.Check(s.t, s.relay.Restart(s.t.Context())) }

func (s *staleScene) wantMissing(lots int) {
	s.t.Helper()
	type counts struct{ Damaged, Missing int }
	ct.Eventually(s.t, stepTimeout, func() error {
		got, err := cluster.Last[counts](s.operate("--json", "relay", "status"))
		return cmp.Or(err, ct.Want("the damaged and missing lots", got, counts{lots, lots}))
	})
}

// wantDrainWaits gives the network another open port, so that only the lots can hold the drain up.
func (s *staleScene) wantDrainWaits() {
	s.t.Helper()
	ct.Must(s.AddRelays(s.t.Context(), 1))(s.t)
	ct.Fails(s.t, s.operate("relay", "drain", "--timeout", "8s"), 75, "not as the relay left it", "other relays have yet to take")
}

func TestLotsThatAStoreLacksShowAndHoldUpADrain(t *testing.T) {
	s := newStaleScene(t, 1)
	s.swap("")
	s.restart()
	s.wantMissing(s.lots)
	for _, run := range []cluster.Result{s.operate("relay", "status"), s.operate("doctor")} {
		if !strings.Contains(run.Stdout, "not as the relay left it") {
			t.Errorf("the operator is told:\n%s", run.Stdout)
		}
	}
	s.cancelEarlier()
	s.restart() // it knows that the rest is missing, so an empty folder is no news
	s.wantMissing(s.lots)
	s.wantDrainWaits()
	s.swap("")
	ct.Check(t, s.operate("relay", "drain", "--cancel").Err())
	s.restart()
	s.wantMissing(0)
	ct.Receive(t, s.User("bob"), s.id, s.want)
}

func TestARelayThatFindsNoneOfItsLotsDoesNotStart(t *testing.T) {
	t.Parallel()
	for name, scene := range map[string]struct {
		part    string
		prepare func(*staleScene)
	}{
		"a bare mount point for the lots":        {"lots", (*staleScene).emptyCopy},
		"an empty store beneath a mount point":   {"", (*staleScene).emptyCopy},
		"an old store with lots that have ended": {"", (*staleScene).cancelEarlier},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStaleScene(t, 1)
			scene.prepare(s)
			s.swap(scene.part)
			s.wantRefusal()
			s.swap(scene.part)
			s.restart()
			s.wantMissing(0)
			ct.Receive(t, s.User("bob"), s.id, s.want)
		})
	}
}

func TestADrainEndsOnceItsMissingLotsAreAccountedFor(t *testing.T) {
	t.Parallel()
	t.Run("others hold them", func(t *testing.T) {
		s := newStaleScene(t, 2)
		s.swap("")
		ct.Check(t, os.WriteFile(filepath.Join(s.relay.Dir, "draining"), nil, 0o600)) // or it would take them back
		s.restart()
		s.wantMissing(s.lots)
		ct.Fails(t, s.operate("relay", "drain", "--timeout", "4s"), 75, "other relays have yet to take")
		added := ct.Must(s.AddRelays(t.Context(), 1))(t)[0]
		ct.Eventually(t, stepTimeout, func() error { return ct.Want("whether the relay still drains", s.relay.Alive(), false) })
		ct.Check(t, ct.Want("the new relay's lots", len(added.Files(s.id+"-*.lot")), s.lots))
	})
	t.Run("the delivery ends", func(t *testing.T) {
		s := newStaleScene(t, 1)
		s.swap("")
		s.restart()
		s.wantMissing(s.lots)
		s.cancelEarlier()
		ct.Check(t, s.User("alice").Run(t.Context(), "cancel", s.id).Err())
		s.wantMissing(0)
		ct.Check(t, s.operate("relay", "drain", "--timeout", stepTimeout.String()).Err())
	})
	t.Run("the operator gives them up", func(t *testing.T) {
		s := newStaleScene(t, 1)
		s.emptyCopy()
		s.swap("")
		if run := s.operate("relay", "restore"); run.Code != 0 || !strings.Contains(run.Stdout, "has given up") {
			t.Fatalf("restore says: %s%s", run.Stdout, run.Stderr)
		}
		s.restart()
		s.wantMissing(0)
		ct.Must(s.AddRelays(t.Context(), 1))(t)
		ct.Check(t, s.operate("relay", "drain", "--timeout", stepTimeout.String()).Err())
	})
}

func TestMendingAMarkerOrRestoringABackupGivesUpNoLot(t *testing.T) {
	s := newStaleScene(t, 1)
	backup := filepath.Join(t.TempDir(), "relay.backup")
	ct.Check(t, s.operate("relay", "backup", "--out", backup).Err())
	s.emptyCopy()
	s.swap("lots")
	restore := func(flags ...string) {
		t.Helper()
		if run := s.operate(append([]string{"relay", "restore"}, flags...)...); run.Code != 0 || !strings.Contains(run.Stdout, "will not start yet") {
			t.Fatalf("restore says: %s%s", run.Stdout, run.Stderr)
		}
		s.wantRefusal()
	}
	ct.Check(t, os.WriteFile(filepath.Join(s.store, "baton-store"), []byte("damaged"), 0o600))
	restore()
	ct.Check(t, os.RemoveAll(filepath.Join(s.relay.Dir, "identity")))
	restore("--from", backup)
}

func TestRestoreSaysThatItDropsAnUnreadableListOfSignedLots(t *testing.T) {
	s := newStaleScene(t, 1)
	list := filepath.Join(s.relay.Dir, "identity", "signed-lots")
	ct.Check(t, errors.Join(s.relay.Kill(), os.Truncate(list, 2<<30)))
	ct.Fails(t, s.operate("relay", "run"), 5, "can't be read", "relay restore")
	if run := s.operate("relay", "restore"); run.Code != 0 || !strings.Contains(run.Stdout, "could not be read, and has been removed") || strings.Contains(run.Stdout, "left as it is") {
		t.Fatalf("restore says: %s%s", run.Stdout, run.Stderr)
	}
	s.restart()
	s.wantMissing(0)
	ct.Receive(t, s.User("bob"), s.id, s.want)
}

func TestTheLotsOfAnotherRelayDoNotPassForItsOwn(t *testing.T) {
	s := newStaleScene(t, 1)
	other := ct.Must(s.AddRelays(t.Context(), 1))(t)[0]
	ct.Check(t, s.relay.Kill())
	path, _ := ct.Package(t, 0, 1_000_000, 7)
	send(t, s.Cluster, path, "--copies", "1")
	s.emptyCopy()
	ct.Check(t, os.CopyFS(filepath.Join(s.copy, "lots"), os.DirFS(filepath.Join(other.Dir, "store", "lots"))))
	s.swap("lots")
	ct.Fails(t, s.operate("relay", "run"), 5, "the lots of another relay")
	ct.Check(t, os.Remove(filepath.Join(s.relay.Dir, "store", "lots", "baton-lots"))) // earlier releases left no marker there
	s.wantRefusal()
}

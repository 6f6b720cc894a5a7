package upgrade

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/sample"
)

// A shift is the work of some users.
type shift struct {
	sync.WaitGroup
	t           *testing.T
	old, latest string
	upgraded    chan struct{} // is closed when the users upgrade
	running     atomic.Int64
	rounds      atomic.Int64 // small deliveries that have been sent and received

	mu   sync.Mutex
	slow []*cluster.Process // of the old program, with a --limit
}

// signalSlowOnes holds or releases the long transfers, so that they can't end while the test waits for something else.
func (s *shift) signalSlowOnes(signal os.Signal) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, run := range s.slow {
		ct.Check(s.t, run.Signal(signal))
	}
}

// persist runs a command of the old program. If that still waits when the users upgrade, it runs the same one with the new.
func (s *shift) persist(user cluster.User, args ...string) (cluster.Transfer, error) {
	args = append(args, "--json")
	select {
	case <-s.upgraded:
	default:
		user.Binary = s.old
		run := user.Start(s.t.Context(), args...)
		if slices.Contains(args, "--limit") {
			s.mu.Lock()
			s.slow = append(s.slow, run)
			s.mu.Unlock()
		}
		select {
		case <-run.Done():
			return cluster.Last[cluster.Transfer](run.Wait())
		case <-s.upgraded:
		}
		said := strings.TrimSpace(run.Kill().Stderr)
		s.t.Logf("the old %s said last: %.300s", args[0], said[strings.LastIndexByte(said, '\n')+1:])
	}
	user.Binary = s.latest
	return cluster.Last[cluster.Transfer](user.Run(s.t.Context(), args...))
}

func (s *shift) start(script func() error) {
	s.running.Add(1)
	s.Go(func() {
		defer s.running.Add(-1)
		if err := script(); err != nil && s.t.Context().Err() == nil {
			s.t.Error(err)
		}
	})
}

func (s *shift) receive(user cluster.User, p parcel, out string, flags ...string) error {
	got, err := s.persist(user, append([]string{"receive", p.id, "--out", out}, flags...)...)
	if err != nil {
		return err
	}
	return p.manifest.Check(got.Path)
}

// deliverSmallOnes sends and receives without a pause, so that each step of the upgrade meets one halfway.
func (s *shift) deliverSmallOnes(until context.Context, from, to cluster.User, dir string) error {
	for ; until.Err() == nil; s.rounds.Add(1) {
		round := s.rounds.Load()
		p := parcel{path: filepath.Join(dir, fmt.Sprint(round))}
		err := sample.File(p.path, 10_000, uint64(round))
		if err == nil {
			p.manifest, err = sample.Describe(p.path)
		}
		if err != nil {
			return err
		}
		sent, err := s.persist(from, "send", p.path, "--to", to.ID, "--keep", "7d")
		if err != nil {
			return err
		}
		p.id = sent.Delivery
		if err := s.receive(to, p, filepath.Join(dir, "out")); err != nil {
			return err
		}
	}
	return nil
}

func (s *shift) awaitARound() {
	s.t.Helper()
	before := s.rounds.Load()
	ct.Eventually(s.t, stepTimeout, func() error { return ct.Want("a small delivery has ended", s.rounds.Load() > before, true) })
}

// The changelog's steps are followed while users send and receive and relays repair.
// Three relays of nine are late, and they alone hold one of the deliveries.
func TestUpgradeOfABusyNetwork(t *testing.T) {
	t.Parallel()
	old := buildRelease(t, format1)
	c := ct.Start(t, cluster.Options{Binary: old, Relays: 3, Users: []string{"alice", "bob", "carol", "dave"}, TimeScale: 30})
	l := &legacy{Cluster: c, t: t, alice: c.User("alice"), bob: c.User("bob")}
	alice, bob, carol, dave := *l.alice, *l.bob, *c.User("carol"), *c.User("dave")
	late, stranded := c.Relays(), l.send(1e6, "bob", "--keep", "7d")
	added := ct.Must(c.AddRelays(t.Context(), 7))(t)
	leaver, early := added[0], added[1:]
	repaired, fetched := l.send(48e6, "bob", "--keep", "7d"), l.send(20e6, "bob", "--keep", "7d")
	var uploading parcel
	uploading.path, uploading.manifest = ct.Package(t, 6, 20e6, 1)
	for _, relay := range slices.Concat(early, late) {
		l.terminate(relay)
		l.startWithLimit(relay, "500kB") // so that repair takes a while
	}

	s, ingest, small := &shift{t: t, old: old, latest: ct.Binary(t), upgraded: make(chan struct{})}, t.TempDir(), t.TempDir()
	working, stop := context.WithCancel(t.Context())
	t.Cleanup(s.Wait)
	defer stop()
	s.start(func() error { return s.deliverSmallOnes(working, carol, dave, small) })
	s.awaitARound()
	var resumed string
	s.start(func() error { return s.receive(bob, fetched, ingest, "--limit", "500kB") })
	s.start(func() error {
		sent, err := s.persist(alice, "send", uploading.path, "--to", "bob", "--keep", "7d", "--limit", "500kB")
		resumed = sent.Delivery
		return err
	})
	ct.Eventually(t, stepTimeout, func() error {
		sent := ct.Must(l.alice.Sent(t.Context()))(t)
		newest := sent[len(sent)-1]
		uploading.id = newest.Delivery
		return errors.Join(ct.Want("the newest send", newest.State, "uploading"), ct.Want("the receive", l.status(fetched.id).Of(l.bob), "receiving"))
	})
	s.signalSlowOnes(cluster.Pause)
	ct.Check(t, leaver.Kill())
	copies := func() int { return len(l.lotFiles(repaired, "lot", cluster.Live(c.Relays()))) }
	left, lost := copies(), len(l.lotFiles(repaired, "lot", []*cluster.Node{leaver}))
	ct.Eventually(t, stepTimeout, func() error { return ct.Want("repair has begun", copies() > left, true) })
	ct.Check(t, ct.Want("repair is not done", copies() < left+lost, true))

	all, lots := []parcel{stranded, repaired, fetched, uploading}, map[string]lotFile{}
	step := func(name string) {
		now := l.describeLots([]parcel{{id: "*"}}, c.Relays())
		l.sameLots(lots, now)
		maps.Copy(lots, now)
		t.Log(name)
	}
	step("1: the record nodes")
	l.Install(s.latest)
	s.signalSlowOnes(cluster.Resume)
	l.terminate(c.Records()...)
	ct.Check(t, l.Upgrade(t.Context(), c.Records()...))

	step("2: two thirds of the relays")
	for _, relay := range early {
		l.terminate(relay)
		for _, file := range relay.Files(stranded.id + "-*") { // which repair had spread
			ct.Check(t, os.Remove(file))
			delete(lots, file)
		}
		l.startWithLimit(relay, "0")
	}
	l.awaitBeingTold(late)
	ct.Fails(t, bob.Run(t.Context(), "status", fetched.id), 75, "upgrade yours")
	ct.Check(t, ct.Want("the old commands that wait", s.running.Load(), 3))

	step("3: the users")
	close(s.upgraded)
	s.awaitARound()
	ct.Fails(t, l.bob.Run(t.Context(), "receive", stranded.id, "--out", t.TempDir(), "--timeout", "10s"), 75)
	ct.Check(t, ct.Want("bob, who waits for late relays", l.status(stranded.id).Of(l.bob), "receiving"))

	step("the late relays")
	for _, relay := range late {
		l.terminate(relay)
		l.startWithLimit(relay, "0")
	}
	l.awaitCopies(stranded, late...)
	s.awaitARound()

	step("4: another record node")
	ct.Must(c.Replace(t.Context(), c.Records()[0]))(t)
	s.awaitARound()
	stop()
	ct.Eventually(t, stepTimeout, func() error { return ct.Want("the scripts that still run", s.running.Load(), 0) })

	step("all arrives")
	ct.Check(t, ct.Want("the resumed delivery", resumed, uploading.id))
	for _, p := range all {
		l.awaitCopies(p)
		ct.Receive(t, l.bob, p.id, p.manifest)
		ct.Check(t, ct.Want("the state", l.status(p.id).State, "delivered"))
	}
	ct.Check(t, ct.Want("the small deliveries", len(ct.Must(os.ReadDir(filepath.Join(small, "out")))(t)), int(s.rounds.Load())))
	ct.Check(t, ct.Want("the nodes that crashed", len(c.Crashed()), 0))
	step("nothing was deleted")
}

// terminate stops nodes as a service manager would.
func (l *legacy) terminate(nodes ...*cluster.Node) {
	for _, node := range nodes {
		ct.Check(l.t, node.Signal(syscall.SIGTERM))
	}
	ct.Eventually(l.t, stepTimeout, func() error { return ct.Want("the nodes that run", len(cluster.Live(nodes)), 0) })
}

// startWithLimit starts a relay with the installed program and a limit on its download.
func (l *legacy) startWithLimit(relay *cluster.Node, rate string) {
	l.run(l.Operator(), "relay", "set", "--dir", relay.Dir, "--download-limit", rate)
	ct.Check(l.t, l.Upgrade(l.t.Context(), relay))
}

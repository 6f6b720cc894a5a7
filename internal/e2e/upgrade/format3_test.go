package upgrade

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

// formatOf returns the format of a delivery, which the first line of its proof has.
func (l *legacy) formatOf(p parcel) (format int) {
	l.t.Helper()
	file := filepath.Join(l.t.TempDir(), "proof")
	l.run(l.alice, "proof", p.id, "--out", file)
	ct.Must(fmt.Sscanf(string(ct.Must(os.ReadFile(file))(l.t)), "baton proof %d", &format))(l.t)
	return format
}

// awaitNetwork waits until the network has a format and so many upgraded relays, and its record nodes all serve.
func (l *legacy) awaitNetwork(format, upgraded int) {
	l.t.Helper()
	ct.Eventually(l.t, stepTimeout, func() error {
		status, err := cluster.Last[struct {
			Format   int
			Upgraded struct{ Relays int }
			Next     []string
		}](l.Operator().JSON(l.t.Context(), "network", "status", "--dir", l.Dir))
		return errors.Join(err, ct.Want("the format", status.Format, format), ct.Want("the upgraded relays", status.Upgraded.Relays, upgraded),
			ct.Want("the steps that are left", strings.Join(status.Next, "; "), ""))
	})
}

// awaitUpgradeNotice repeats a command, which must fail each time, until it has heard from the record nodes in time.
func awaitUpgradeNotice(t *testing.T, user *cluster.User, args ...string) {
	t.Helper()
	ct.Eventually(t, stepTimeout, func() error {
		run := user.Run(t.Context(), append(args, "--timeout", "3s")...)
		ct.Fails(t, run, 75)
		return ct.Want("the notice in "+run.Stderr, strings.Contains(run.Stderr, "upgrade yours"), true)
	})
}

// The operator turns format 3 on while users send and receive, and a third of the relays are not upgraded.
func TestFormat3IsTurnedOnInABusyNetwork(t *testing.T) {
	t.Parallel()
	old := buildRelease(t, format2Updates)
	c := ct.Start(t, cluster.Options{Binary: old, Relays: 9, Users: []string{"alice", "bob", "carol", "dave", "erin", "frank"}, TimeScale: 30})
	l := &legacy{Cluster: c, t: t, alice: c.User("alice"), bob: c.User("bob")}
	carol, dave, erin, frank := *c.User("carol"), *c.User("dave"), *c.User("erin"), *c.User("frank")
	leaver, early, late := c.Relays()[0], c.Relays()[:6], c.Relays()[6:]
	before := l.send(8e6, "bob", "--keep", "7d")
	stored := l.describeLots([]parcel{before}, late)

	l.Install(ct.Binary(t))
	l.terminate(c.Records()...)
	ct.Check(t, l.Upgrade(t.Context(), c.Records()...))
	l.awaitNetwork(2, 0)
	for _, relay := range early {
		l.terminate(relay)
		ct.Check(t, l.Upgrade(t.Context(), relay))
	}
	l.awaitNetwork(2, 6)
	erin.Binary, frank.Binary = old, old
	ct.Check(t, erin.Run(t.Context(), "receive", l.send(1e5, "erin").id, "--out", t.TempDir()).Err()) // her roster says nothing of formats

	s := &shift{t: t, old: old, latest: ct.Binary(t), upgraded: make(chan struct{})}
	close(s.upgraded)
	working, stop := context.WithCancel(t.Context())
	t.Cleanup(s.Wait)
	defer stop()
	s.start(func() error { return s.deliverSmallOnes(working, carol, dave, t.TempDir()) })
	var across parcel
	across.path, across.manifest = ct.Package(t, 6, 20e6, 1)
	sendAcross := []string{"send", across.path, "--to", "bob", "--keep", "7d"}
	slow := l.alice.Start(t.Context(), append(sendAcross, "--limit", "25kB")...)
	ct.Eventually(t, stepTimeout, func() error {
		sent, err := l.alice.Sent(t.Context())
		at := slices.IndexFunc(sent, func(s cluster.Status) bool { return s.State == "uploading" })
		if at >= 0 {
			across.id = sent[at].Delivery
		}
		return errors.Join(err, ct.Want("a send has begun", at >= 0, true))
	})

	t.Log("the operator turns it on")
	next := filepath.Join(l.Dir, "next.json")
	ct.Eventually(t, stepTimeout, func() error { // it waits only a few seconds for the record nodes' roster
		ct.Check(t, os.RemoveAll(next))
		draft := l.Operator().Run(t.Context(), "network", "change", "--dir", l.Dir, "--format", "3")
		return errors.Join(draft.Err(), ct.Want("the room in "+draft.Stdout, strings.Contains(draft.Stdout, "will go to 6 of 9 relays"), true))
	})
	for _, node := range c.Records() {
		l.run(l.Operator(), "record", "approve", "--dir", node.Dir, next)
	}
	l.awaitNetwork(3, 6)
	s.awaitARound()
	ct.Fails(t, slow.Kill(), -1)
	ct.Check(t, ct.Want("the resumed delivery", ct.Must(cluster.Last[cluster.Transfer](l.run(l.alice, sendAcross...)))(t).Delivery, across.id))
	after := l.send(9e6, "bob,erin", "--keep", "7d")
	ct.Check(t, errors.Join(ct.Want("the format of the resumed delivery", l.formatOf(across), 2), ct.Want("the format of a new one", l.formatOf(after), 3)))

	t.Log("a holder leaves")
	ct.Check(t, leaver.Kill())
	l.awaitCopies(after)
	l.awaitCopies(before, late...)
	ct.Check(t, ct.Want("the late relays' files of format 3", len(l.lotFiles(after, "*", late)), 0))
	l.sameLots(stored, l.describeLots([]parcel{before}, late))

	t.Log("an old program is told")
	for _, args := range [][]string{{"receive", after.id, "--out", t.TempDir()}, {"status", after.id}, {"inbox"}} {
		awaitUpgradeNotice(t, &erin, args...)
	}
	path, manifest := ct.Package(t, 2, 1e5, 2)
	ct.Receive(t, l.bob, ct.Must(frank.Send(t.Context(), path, l.bob.ID, "--timeout", stepTimeout.String()))(t).Delivery, manifest)
	erin.Binary = ct.Binary(t)
	ct.Receive(t, &erin, after.id, after.manifest)
	ct.Check(t, late[0].Kill())
	ct.Check(t, late[0].Restart(t.Context()))
	ct.Eventually(t, stepTimeout, func() error {
		return ct.Want("a late relay is told", strings.Contains(late[0].LogTail(1<<20), "upgrade this relay"), true)
	})
	l.awaitCopies(before, late...)

	t.Log("the late relays")
	l.terminate(late...)
	ct.Check(t, l.Upgrade(t.Context(), late...))
	l.awaitNetwork(3, 8)
	last := l.send(10e6, "bob", "--keep", "7d")
	l.awaitCopies(last, late...)
	stop()
	ct.Eventually(t, stepTimeout, func() error { return ct.Want("the scripts that still run", s.running.Load(), 0) })
	for _, p := range []parcel{before, across, after, last} {
		l.awaitCopies(p)
		ct.Receive(t, l.bob, p.id, p.manifest)
		ct.Check(t, ct.Want("the state", l.status(p.id).State, "delivered"))
	}
	ct.Check(t, ct.Want("the nodes that crashed", len(c.Crashed()), 0))
}

// A new network begins with format 3. A house with an old program finds it by a link, and loses nothing by trying.
func TestAnOldProgramIsToldToUpgradeForALinkOfANewNetwork(t *testing.T) {
	t.Parallel()
	old := buildRelease(t, format2Updates)
	c := ct.Start(t, cluster.Options{Relays: 3})
	l := &legacy{Cluster: c, t: t, alice: c.User("alice"), bob: c.User("bob")}
	path, manifest := ct.Package(t, 3, 1e5, 1)
	sent := ct.Must(cluster.Last[struct {
		Delivery string
		Links    []struct{ Link string }
	}](l.run(l.alice, "send", path, "--to-link", "North")))(t)
	ct.Check(t, ct.Want("the format", l.formatOf(parcel{id: sent.Delivery}), 3))

	north := &cluster.User{Binary: old, Home: filepath.Join(t.TempDir(), "north")}
	awaitUpgradeNotice(t, north, "receive", sent.Links[0].Link, "--out", t.TempDir())
	north.Binary = ct.Binary(t)
	ct.Receive(t, north, sent.Links[0].Link, manifest)
}

// Three record nodes are enough to approve a draft, but too few to admit a delivery of its format.
func TestFormat3WaitsForOldRecordNodes(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Binary: buildRelease(t, format2Updates), Relays: 3, TimeScale: 30})
	l := &legacy{Cluster: c, t: t, alice: c.User("alice"), bob: c.User("bob")}
	early, late, next := c.Records()[:3], c.Records()[3:], filepath.Join(l.Dir, "next.json")
	l.Install(ct.Binary(t))
	ct.Check(t, l.Upgrade(t.Context(), slices.Concat(early, c.Relays())...))
	change := []string{"network", "change", "--dir", l.Dir, "--format", "3"}
	awaitRefusal := func(written, text string, args ...string) { // on a busy machine an old node may not answer in time
		ct.Eventually(t, stepTimeout, func() error {
			run := l.Operator().Run(t.Context(), args...)
			return errors.Join(os.RemoveAll(written), ct.Want("the refusal in "+run.Stderr, strings.Contains(run.Stderr, text), true))
		})
	}
	awaitRefusal(next, "too new for the program of 2 record nodes", change...)

	t.Log("the draft is signed while the old nodes are away")
	l.terminate(late...)
	if draft := l.run(l.Operator(), change...); !strings.Contains(draft.Stdout, "stops `send`, `inbox` and `watch`") {
		t.Errorf("the operator is not told about old users: %s", draft.Stdout)
	}
	for _, node := range late {
		ct.Check(t, node.Restart(t.Context()))
	}
	awaitRefusal("", "too new for the program that this node runs", "record", "approve", "--dir", late[0].Dir, next)
	for _, node := range early {
		l.run(l.Operator(), "record", "approve", "--dir", node.Dir, next)
	}
	ct.Eventually(t, stepTimeout, func() error {
		status := l.Operator().Run(t.Context(), "network", "status", "--dir", l.Dir).Stdout
		return ct.Want("the step that is left in "+status, strings.Contains(status, "upgrade and restart") && !strings.Contains(status, "record approve"), true)
	})
	ct.Check(t, ct.Want("the format meanwhile", l.formatOf(l.send(1e5, "bob")), 2))

	ct.Check(t, l.Upgrade(t.Context(), late...))
	l.awaitNetwork(3, 3)
	after := l.send(2e5, "bob")
	ct.Check(t, ct.Want("the format in the end", l.formatOf(after), 3))
	ct.Receive(t, l.bob, after.id, after.manifest)
}

package upgrade

import (
	"context"
	"errors"
	"maps"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

// A network of format 2 upgrades while users send and receive. Its programs keep working
// beside the new ones at every step, and a third of the relays upgrade only after the users.
func TestUpgradeOfABusyNetworkOfFormat2(t *testing.T) {
	t.Parallel()
	for _, release := range []string{format2, format2Additions, format2Fixes, format2Versions, format2Updates} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			upgradeInTurn(t, buildRelease(t, release))
		})
	}
}

func TestUpgradeOfABusyNetworkOfFormat3(t *testing.T) {
	t.Parallel()
	upgradeInTurn(t, buildRelease(t, format3))
}

func upgradeInTurn(t *testing.T, old string) {
	c := ct.Start(t, cluster.Options{Binary: old, Relays: 9, Users: []string{"alice", "bob", "carol", "dave"}, TimeScale: 30})
	l := &legacy{Cluster: c, t: t, alice: c.User("alice"), bob: c.User("bob")}
	alice, bob, carol, dave := *l.alice, *l.bob, *c.User("carol"), *c.User("dave")
	leaver, early, late := c.Relays()[0], c.Relays()[1:6], c.Relays()[6:]
	waiting, fetched := l.send(8e6, "bob", "--keep", "7d"), l.send(20e6, "bob", "--keep", "7d")
	var uploading parcel
	uploading.path, uploading.manifest = ct.Package(t, 6, 20e6, 1)

	s, ingest := &shift{t: t, old: old, latest: ct.Binary(t), upgraded: make(chan struct{})}, t.TempDir()
	working, stop := context.WithCancel(t.Context())
	t.Cleanup(s.Wait)
	defer stop()
	s.start(func() error { return s.deliverSmallOnes(working, carol, dave, t.TempDir()) })
	s.start(func() error { return s.receive(bob, fetched, ingest, "--limit", "1MB") })
	s.start(func() error {
		sent, err := s.persist(alice, "send", uploading.path, "--to", "bob", "--keep", "7d", "--limit", "1MB")
		uploading.id = sent.Delivery
		return err
	})
	var begun string
	ct.Eventually(t, stepTimeout, func() error {
		for _, sent := range ct.Must(l.alice.Sent(t.Context()))(t) {
			if sent.State == "uploading" {
				begun = sent.Delivery
			}
		}
		return errors.Join(ct.Want("a send has begun", begun != "", true), ct.Want("the receive has begun", l.status(fetched.id).Of(l.bob) != "waiting", true))
	})

	lots := map[string]lotFile{}
	step := func(name string, do func()) {
		t.Log(name)
		do()
		s.awaitARound()
		now := l.describeLots([]parcel{waiting, fetched}, c.Relays())
		l.sameLots(lots, now)
		maps.Copy(lots, now)
	}
	upgrade := func(nodes ...*cluster.Node) {
		l.terminate(nodes...)
		ct.Check(t, l.Upgrade(t.Context(), nodes...))
	}
	step("a relay leaves", func() { ct.Check(t, leaver.Kill()) })
	step("the record nodes", func() {
		l.Install(s.latest)
		upgrade(c.Records()...)
	})
	step("two thirds of the relays", func() {
		for _, relay := range early {
			upgrade(relay)
		}
	})
	step("the users", func() { close(s.upgraded) })
	step("a late relay still counts", func() { l.awaitCopies(waiting, late...) })
	step("the late relays", func() { upgrade(late...) })
	stop()
	ct.Eventually(t, stepTimeout, func() error { return ct.Want("the scripts that still run", s.running.Load(), 0) })

	ct.Check(t, ct.Want("the delivery that was being sent", uploading.id, begun))
	for _, p := range []parcel{waiting, fetched, uploading} {
		l.awaitCopies(p)
		ct.Receive(t, l.bob, p.id, p.manifest)
		ct.Check(t, ct.Want("the state", l.status(p.id).State, "delivered"))
	}
	ct.Check(t, ct.Want("the nodes that crashed", len(c.Crashed()), 0))
}

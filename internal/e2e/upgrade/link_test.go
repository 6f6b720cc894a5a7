package upgrade

import (
	"path/filepath"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

// Upgraded record nodes timestamp a link's claim, which commit 2609d00 can't read. Its relays must still serve the delivery.
func TestRelaysThatAreNotUpgradedServeADeliveryWhoseLinkIsSignedFor(t *testing.T) {
	t.Parallel()
	for release, statusCode := range map[string]int{format2: 75, format2Additions: 0, format2Fixes: 0} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			c := ct.Start(t, cluster.Options{Binary: buildRelease(t, release), Relays: 3})
			l := &legacy{Cluster: c, t: t, alice: c.User("alice"), bob: c.User("bob")}
			late := *l.alice
			path, manifest := ct.Package(t, 3, 1e5, 1)
			sent := ct.Must(cluster.Last[struct {
				Delivery string
				Links    []struct{ Link string }
			}](l.run(l.alice, "send", path, "--to", "bob", "--to-link", "North")))(t)

			l.Install(ct.Binary(t))
			ct.Check(t, l.Upgrade(t.Context(), l.Records()...))
			ct.Receive(t, &cluster.User{Binary: l.Binary, Home: filepath.Join(t.TempDir(), "north")}, sent.Links[0].Link, manifest)
			ct.Check(t, ct.Want("the exit code of the old status", late.Run(t.Context(), "status", sent.Delivery).Code, statusCode))
			ct.Receive(t, l.bob, sent.Delivery, manifest)
			ct.Check(t, ct.Want("the state", l.status(sent.Delivery).State, "delivered"))
		})
	}
}

// A house downloads the newest program, and can't know whether the operator has upgraded.
func TestALinkWorksOnANetworkThatIsNotUpgraded(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Binary: buildRelease(t, format2Fixes), Relays: 3})
	l := &legacy{Cluster: c, t: t, alice: c.User("alice"), bob: c.User("bob")}
	path, manifest := ct.Package(t, 3, 1e5, 1)
	sent := ct.Must(cluster.Last[struct {
		Delivery string
		Links    []struct{ Link string }
	}](l.run(l.alice, "send", path, "--to-link", "North")))(t)

	studio := &cluster.User{Binary: ct.Binary(t), Home: l.bob.Home}
	ct.Fails(t, studio.Run(t.Context(), "send", path, "--to-link", "South"), 0, "until the operator upgrades")

	north, out := &cluster.User{Binary: ct.Binary(t), Home: filepath.Join(t.TempDir(), "north")}, t.TempDir()
	ct.Fails(t, north.Run(t.Context(), "receive", sent.Links[0].Link, "--out", out, "--timeout", "30s"), 0, "no trial")
	ct.Receive(t, north, sent.Links[0].Link, manifest)
	ct.Check(t, ct.Want("the state", l.status(sent.Delivery).State, "delivered"))
}

// The record nodes are upgraded first. The relays' answer that they are older is final, so nothing is waited for.
func TestALinkWorksAtOnceWithRelaysThatAreNotUpgraded(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Binary: buildRelease(t, format2Fixes), Relays: 3})
	l := &legacy{Cluster: c, t: t, alice: c.User("alice"), bob: c.User("bob")}
	path, manifest := ct.Package(t, 3, 1e5, 1)
	sent := ct.Must(cluster.Last[struct{ Links []struct{ Link string } }](l.run(l.alice, "send", path, "--to-link", "North")))(t)
	l.Install(ct.Binary(t))
	ct.Check(t, l.Upgrade(t.Context(), l.Records()...))

	north := &cluster.User{Binary: l.Binary, Home: filepath.Join(t.TempDir(), "north")}
	ct.Fails(t, north.Run(t.Context(), "receive", sent.Links[0].Link, "--out", t.TempDir(), "--timeout", "50s"), 0, "no trial")
	ct.Receive(t, north, sent.Links[0].Link, manifest)
}

package upgrade

import (
	"path/filepath"
	"strings"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/sample"
)

func TestRelaysThatAreNotUpgradedLendToANewVersion(t *testing.T) {
	t.Parallel()
	latest := ct.Binary(t)
	c := ct.Start(t, cluster.Options{Binary: buildRelease(t, format2Fixes), Relays: 3, Users: []string{"alice", "bob", "carol"}})
	ctx, alice, bob, carol, out := t.Context(), *c.User("alice"), *c.User("bob"), *c.User("carol"), t.TempDir()
	path, manifest := ct.Package(t, 20, 8e6, 1)
	edit := func(name string) {
		ct.Check(t, sample.File(filepath.Join(path, name), 1000, 1))
		manifest = ct.Must(sample.Describe(path))(t)
	}
	first := ct.Must(alice.Send(ctx, path, "bob"))(t).Delivery
	ct.Must(bob.Receive(ctx, first, out))(t)
	late := bob
	alice.Binary, bob.Binary, carol.Binary = latest, latest, latest
	edit("second")
	ct.Fails(t, alice.Run(ctx, "send", path, "--replaces", first), 2, "older baton", "upgrade")

	c.Install(latest)
	ct.Check(t, c.Upgrade(ctx, c.Records()...))
	second := ct.Must(alice.Send(ctx, path, "bob", "--replaces", first))(t)
	ct.Check(t, ct.Want("it says why all is uploaded", strings.Contains(second.Run.Stderr, "earlier release of baton"), true))
	ct.Check(t, manifest.Check(ct.Must(bob.Receive(ctx, second.Delivery, out, "--overwrite"))(t).Path))

	ct.Fails(t, late.Run(ctx, "receive", second.Delivery, "--out", out, "--timeout", "10s"), 75, "upgrade yours")

	edit("third")
	third := ct.Must(alice.Send(ctx, path, "carol", "--replaces", second.Delivery))(t)
	ct.Fails(t, alice.Run(ctx, "cancel", second.Delivery), 0, "stays on the relays, because")
	ct.Receive(t, &carol, third.Delivery, manifest)
}

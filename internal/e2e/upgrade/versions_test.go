package upgrade

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/sample"
)

func TestVersionsWorkOnOldRelaysAndOldProgramsAreToldToUpgrade(t *testing.T) {
	t.Parallel()
	old, latest := buildRelease(t, format2), ct.Binary(t)
	c := ct.Start(t, cluster.Options{Binary: old, Relays: 3, Users: []string{"alice", "bob", "carol"}, TimeScale: 20})
	ctx, alice, bob, carol, out := t.Context(), *c.User("alice"), *c.User("bob"), *c.User("carol"), t.TempDir()
	path, manifest := ct.Package(t, 20, 8e6, 1)
	edit := func(name string) {
		ct.Check(t, sample.File(filepath.Join(path, name), 1000, 1))
		manifest = ct.Must(sample.Describe(path))(t)
	}
	first := ct.Must(alice.Send(ctx, path, "bob"))(t).Delivery
	ct.Must(bob.Receive(ctx, first, out))(t)
	alice.Binary = latest
	edit("second")
	ct.Fails(t, alice.Run(ctx, "send", path, "--replaces", first), 1, "older baton", "upgrade")

	c.Install(latest)
	ct.Check(t, c.Upgrade(ctx, c.Records()...))
	second := ct.Must(alice.Send(ctx, path, "bob", "--replaces", first, "--timeout", patience.String()))(t)
	ct.Check(t, ct.Want("it says why all is uploaded", strings.Contains(second.Run.Stderr, "earlier version of baton"), true))
	ct.Check(t, manifest.Check(ct.Must(bob.Receive(ctx, second.Delivery, out, "--overwrite"))(t).Path))

	edit("third")
	third := ct.Must(alice.Send(ctx, path, "bob,carol", "--replaces", second.Delivery))(t)
	ct.Check(t, ct.Want("little is uploaded", third.SentBytes < 1e6, true))
	ct.Check(t, ct.Want("an old program's inbox", len(ct.Must(bob.Inbox(ctx))(t)), 3))
	ct.Fails(t, bob.Run(ctx, "receive", third.Delivery, "--out", out, "--overwrite"), 3, "upgrade baton")
	released := alice
	released.Binary = old
	ct.Fails(t, released.Run(ctx, "add", third.Delivery, "--to", "alice"), 1, "upgrade baton")
	ct.Check(t, released.Run(ctx, "cancel", second.Delivery).Err())
	time.Sleep(2 * time.Second) // in which a release would have reached the relays

	bob.Binary, carol.Binary = latest, latest
	got := ct.Must(bob.Receive(ctx, third.Delivery, out, "--overwrite"))(t)
	ct.Check(t, manifest.Check(got.Path))
	ct.Check(t, ct.Want("little is downloaded", got.ReceivedBytes < 1e6, true))
	ct.Receive(t, &carol, third.Delivery, manifest)
}

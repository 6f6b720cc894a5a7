package upgrade

import (
	"os"
	"path/filepath"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/rig/history"
)

func TestLinksWorkAtEveryStageOfAnUpgrade(t *testing.T) {
	t.Parallel()
	old, latest := buildRelease(t, format2), ct.Binary(t)
	c := ct.Start(t, cluster.Options{Binary: old, Relays: 3, Users: []string{"alice"}})
	ctx, alice := t.Context(), *c.User("alice")
	path, manifest := ct.Package(t, 0, 1000, 1)
	guest := func(binary string) *cluster.User {
		return &cluster.User{Binary: binary, Home: filepath.Join(t.TempDir(), "home")}
	}
	sent := ct.Must(cluster.Last[history.Result](alice.JSON(ctx, "send", path, "--to-link", "released")))(t)
	add := func(name string, flags ...string) string {
		return ct.Must(cluster.Last[history.Result](alice.JSON(ctx, append([]string{"add", sent.Delivery, "--to-link", name}, flags...)...)))(t).Links[0].Link
	}
	alice.Binary = latest
	secret := filepath.Join(t.TempDir(), "passphrase")
	ct.Check(t, os.WriteFile(secret, []byte(alice.Run(ctx, "passphrase").Stdout), 0o600))
	ct.Fails(t, alice.Run(ctx, "add", sent.Delivery, "--to-link", "x", "--link-expires", "1d"), 1, "older baton", "upgrade")
	ct.Fails(t, alice.Run(ctx, "send", path, "--to-link", "x", "--link-expires", "1d"), 1, "older baton", "upgrade")
	early := add("early")
	ct.Fails(t, guest(latest).Run(ctx, "show", early), 1, "older baton", "upgrade")
	ct.Fails(t, guest(latest).Run(ctx, "receive", early, "--out", filepath.Join(secret, "in")), 5)
	ct.Receive(t, guest(old), early, manifest)
	ct.Receive(t, guest(latest), add("locked", "--link-passphrase-file", secret), manifest, "--link-passphrase-file", secret)

	c.Install(latest)
	ct.Check(t, c.Upgrade(ctx, c.Records()...))
	short := add("short", "--link-expires", "1d")
	ct.Fails(t, guest(old).Run(ctx, "receive", short, "--out", t.TempDir()), 2, "format that this program can't read")
	ct.Fails(t, guest(latest).Run(ctx, "show", short, "--timeout", "3s"), 75, "older baton")
	ct.Receive(t, guest(latest), short, manifest)

	ct.Check(t, c.Upgrade(ctx, c.Relays()[0]))
	late := guest(latest)
	ct.Check(t, late.Run(ctx, "show", sent.Links[0].Link, "--timeout", patience.String()).Err())
	ct.Receive(t, late, sent.Links[0].Link, manifest)
}

package studio

import (
	"os"
	"path/filepath"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/rig/history"
)

func TestAHomeOnAShareWithoutLocksIsNamed(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3, Records: 1})
	ctx, share, alice := t.Context(), mountDrive(t), *c.User("alice")
	path, _ := ct.Package(t, 0, 1000, 1)
	link := ct.Must(cluster.Last[history.Result](alice.JSON(ctx, "send", path, "--to-link", "North")))(t).Links[0].Link
	ct.Check(t, os.CopyFS(filepath.Join(share.backing, "alice"), os.DirFS(alice.Home)))
	ct.Check(t, os.RemoveAll(filepath.Join(share.backing, "alice", "contacts.json.lock"))) // the share fails only on files that it makes
	alice.Home = filepath.Join(share.dir, "alice")
	guest := cluster.User{Binary: c.Binary, Home: filepath.Join(share.dir, "guest")}
	for _, ran := range []cluster.Result{
		alice.Run(ctx, "send", path, "--to", "bob"), alice.Run(ctx, "contact", "add", "Bobby", c.User("bob").ID), guest.Run(ctx, "receive", link, "--out", t.TempDir()),
	} {
		ct.Fails(t, ran, 5, "can't take the lock", share.dir, "local disk")
	}
}

package gateways

import (
	"path/filepath"
	"strings"
	"testing"

	"baton"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/squid"
	"baton/internal/lab/rig/client"
)

func TestEverythingWorksBehindAStockSquid(t *testing.T) {
	if !squid.Isolated(t) {
		return
	}
	c := squid.Start(t, cluster.Options{Relays: 4})
	inside := func(home string) *cluster.User { return &cluster.User{Binary: c.Binary, Home: home, Env: squid.Env()} }
	wholeStory(t, c, inside(t.TempDir()), inside(t.TempDir()))

	ct.Check(t, c.Gateways()[0].Kill())
	path, want := ct.Package(t, 3, 1e6, 2)
	bob := inside(c.User("bob").Home)
	id := send(t, inside(c.User("alice").Home), path, "--to", "bob", "--keep", "1h").Delivery

	pages, out := &client.Pages{Dir: t.TempDir()}, t.TempDir()
	defer pages.Close()
	ct.Check(t, pages.Transfer(bob, "receive", map[string]any{"delivery": id, "place": map[string]string{"text": out}})(t.Context()).Err())
	ct.Check(t, want.Check(filepath.Join(out, "master")))

	for _, setting := range bob.Env {
		name, value, _ := strings.Cut(setting, "=")
		t.Setenv(name, value)
	}
	got := ct.Must(ct.Client(t, bob).Receive(t.Context(), id, baton.ReceiveOptions{Out: t.TempDir()}))(t)
	ct.Check(t, want.Check(got.Path))

	other := ct.Must(cluster.Start(t.Context(), cluster.Options{Binary: c.Binary, Dir: t.TempDir(), Relays: 1, Records: 1, Gateways: []string{"unlisted.baton.test:443"}}))(t)
	defer func() { ct.Check(t, other.Stop()) }()
	link := send(t, ownLine(other.User("alice")), path, "--to-link", "North", "--copies", "1").Links[0].Link
	member, house := inside(other.User("bob").Home).Start(t.Context(), "inbox"), inside(t.TempDir()).Start(t.Context(), "show", link)
	for _, refused := range []cluster.Result{member.Wait(), house.Wait()} {
		ct.Fails(t, refused, 75, "the proxy "+squid.Addr+" refuses", "allow connections to unlisted.baton.test:443")
	}
}

func ownLine(user *cluster.User) *cluster.User {
	user.Env = []string{"NO_PROXY=*"}
	return user
}

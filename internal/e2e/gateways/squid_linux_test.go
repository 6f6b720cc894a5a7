package gateways

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"baton"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/rig/client"
	"baton/internal/lab/rig/hosted"
)

const squidAddr = "127.0.0.1:3128"

func writeFile(t *testing.T, name, text string) string {
	path := filepath.Join("/run", name)
	ct.Check(t, os.WriteFile(path, []byte(text), 0o644))
	return path
}

// startSquid runs Debian's own configuration, with one more rule that allows only some names.
func startSquid(t *testing.T, hosts, allowed string) {
	squid := exec.CommandContext(t.Context(), "squid", "-N", "-f", writeFile(t, "squid.conf", strings.Join([]string{
		"acl allowed dstdomain -n " + allowed, "http_access deny !allowed", "include /etc/squid/squid.conf",
		"hosts_file " + hosts, "dns_nameservers 127.0.0.1", "pinger_enable off", "max_filedescriptors 4096", "visible_hostname office",
	}, "\n")))
	squid.Stderr = os.Stderr
	ct.Check(t, squid.Start())
	t.Cleanup(func() { _ = squid.Wait() }) // it is killed
	ct.Eventually(t, 2*time.Minute, func() error {
		conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", squidAddr)
		if err != nil {
			return err
		}
		return conn.Close()
	})
}

func TestEverythingWorksBehindAStockSquid(t *testing.T) {
	program := ct.Binary(t)
	if _, err := exec.LookPath("squid"); err != nil {
		t.Skip("this test needs squid")
	} else if !hosted.InIsolation(t, "BATON_TEST_BINARY="+program) {
		return
	}
	ct.Check(t, exec.CommandContext(t.Context(), "ip", "link", "set", "lo", "up").Run())
	for _, dir := range []string{"/run", "/var/log/squid", "/dev/shm"} { // where Squid writes
		ct.Check(t, unix.Mount("none", dir, "tmpfs", 0, ""))
	}
	hosts := writeFile(t, "hosts", "127.0.0.2 one.baton.test\n127.0.0.3 two.baton.test\n")
	ct.Check(t, unix.Mount(hosts, "/etc/hosts", "", unix.MS_BIND, ""))
	c := ct.Start(t, cluster.Options{Relays: 4, Gateways: []string{"one.baton.test:443", "two.baton.test:443"}})
	ct.Check(t, unix.Unmount("/etc/hosts", unix.MNT_DETACH)) // from now on only the proxy knows the names
	startSquid(t, hosts, "one.baton.test two.baton.test")
	inside := func(home string) *cluster.User {
		return &cluster.User{Binary: program, Home: home, Env: []string{"HTTPS_PROXY=" + squidAddr, "NO_PROXY=", "no_proxy="}}
	}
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

	other := ct.Must(cluster.Start(t.Context(), cluster.Options{Binary: program, Dir: t.TempDir(), Relays: 1, Records: 1, Gateways: []string{"unlisted.baton.test:443"}}))(t)
	defer func() { ct.Check(t, other.Stop()) }()
	link := send(t, ownLine(other.User("alice")), path, "--to-link", "North", "--copies", "1").Links[0].Link
	member, house := inside(other.User("bob").Home).Start(t.Context(), "inbox"), inside(t.TempDir()).Start(t.Context(), "show", link)
	for _, refused := range []cluster.Result{member.Wait(), house.Wait()} {
		ct.Fails(t, refused, 75, "the proxy "+squidAddr+" refuses", "allow connections to unlisted.baton.test:443")
	}
}

func ownLine(user *cluster.User) *cluster.User {
	user.Env = []string{"NO_PROXY=*"}
	return user
}

// Package squid puts a test's users behind Debian's stock Squid, which allows only port 443 of two gateways.
package squid

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/rig/hosted"
)

// Addr is where the proxy listens.
const Addr = "127.0.0.1:3128"

// Env is the environment of a user behind the proxy.
func Env() []string { return []string{"HTTPS_PROXY=" + Addr, "NO_PROXY=", "no_proxy="} }

// Isolated reports whether the test may go on to [Start]. If not, it has just run the test in namespaces of its own.
func Isolated(t *testing.T) bool {
	t.Helper()
	ct.NeedPrograms(t, "squid")
	return hosted.InIsolation(t, "BATON_TEST_BINARY="+ct.Binary(t))
}

// Start starts a network with two gateways, and the proxy.
func Start(t *testing.T, options cluster.Options) *cluster.Cluster {
	t.Helper()
	if !hosted.IsIsolated() {
		t.Fatal("Start mounts over the system's folders, so it needs Isolated")
	}
	ct.Check(t, exec.CommandContext(t.Context(), "ip", "link", "set", "lo", "up").Run())
	for _, dir := range []string{"/run", "/var/log/squid", "/dev/shm"} { // where Squid writes
		ct.Check(t, unix.Mount("none", dir, "tmpfs", 0, ""))
	}
	hosts := writeFile(t, "hosts", "127.0.0.2 one.baton.test\n127.0.0.3 two.baton.test\n")
	ct.Check(t, unix.Mount(hosts, "/etc/hosts", "", unix.MS_BIND, ""))
	options.Gateways = []string{"one.baton.test:443", "two.baton.test:443"}
	c := ct.Start(t, options)
	ct.Check(t, unix.Unmount("/etc/hosts", unix.MNT_DETACH)) // from now on only the proxy knows the names
	run(t, hosts, "one.baton.test two.baton.test")
	return c
}

func writeFile(t *testing.T, name, text string) string {
	path := filepath.Join("/run", name)
	ct.Check(t, os.WriteFile(path, []byte(text), 0o644))
	return path
}

// run runs Debian's own configuration, with one more rule that allows only some names.
func run(t *testing.T, hosts, allowed string) {
	squid := exec.CommandContext(t.Context(), "squid", "-N", "-f", writeFile(t, "squid.conf", strings.Join([]string{
		"acl allowed dstdomain -n " + allowed, "http_access deny !allowed", "include /etc/squid/squid.conf",
		"hosts_file " + hosts, "dns_nameservers 127.0.0.1", "pinger_enable off", "max_filedescriptors 4096", "visible_hostname office",
	}, "\n")))
	squid.Stderr = os.Stderr
	ct.Check(t, squid.Start())
	t.Cleanup(func() { _ = squid.Wait() }) // it is killed
	ct.Eventually(t, 2*time.Minute, func() error {
		conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", Addr)
		if err != nil {
			return err
		}
		return conn.Close()
	})
}

// Carried returns how many bytes the proxy has brought its users, in the tunnels that have closed.
func Carried(t *testing.T) (bytes int64) {
	t.Helper()
	for line := range strings.Lines(string(ct.Must(os.ReadFile("/var/log/squid/access.log"))(t))) {
		if fields := strings.Fields(line); len(fields) > 5 && strings.HasPrefix(fields[3], "TCP_TUNNEL") {
			bytes += ct.Must(strconv.ParseInt(fields[4], 10, 64))(t)
		}
	}
	return bytes
}

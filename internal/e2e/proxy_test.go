package e2e

import (
	"cmp"
	"encoding/base64"
	"io"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

// connectProxy tunnels to the nodes of one cluster, and counts the bytes.
type connectProxy struct {
	nodes    map[string]bool
	up, down atomic.Int64
	cutAfter atomic.Int64                                 // bytes from the user, if not 0
	refused  atomic.Int64                                 // logins
	fault    atomic.Pointer[func(to string) (status int)] // if not nil, it may answer in the proxy's place; 0 lets the call pass
	tunnels  sync.Map                                     // of the users' connections
}

// fail cuts every tunnel, and has status answer from now on.
func (p *connectProxy) fail(status func(to string) int) {
	p.fault.Store(&status)
	for conn := range p.tunnels.Range {
		_ = conn.(net.Conn).Close()
	}
}

// hangUp is the status of a proxy that is restarting, and gives no answer.
const hangUp = -1

type countingWriter struct {
	io.Writer
	count *atomic.Int64
}

func (w countingWriter) Write(p []byte) (int, error) {
	w.count.Add(int64(len(p)))
	return w.Writer.Write(p)
}

func (p *connectProxy) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if fault := p.fault.Load(); fault != nil {
		if status := (*fault)(r.Host); status == hangUp {
			panic(http.ErrAbortHandler)
		} else if status != 0 {
			w.WriteHeader(status)
			return
		}
	}
	if r.Header.Get("Proxy-Authorization") != "Basic "+base64.StdEncoding.EncodeToString([]byte("ann:right@word")) {
		p.refused.Add(1)
		w.WriteHeader(http.StatusProxyAuthRequired)
		return
	}
	if r.Method != http.MethodConnect || !p.nodes[r.Host] {
		w.WriteHeader(http.StatusForbidden)
		return
	}
	node, err := new(net.Dialer).DialContext(r.Context(), "tcp", r.Host)
	if err != nil {
		w.WriteHeader(http.StatusBadGateway)
		return
	}
	defer node.Close()
	user, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return
	}
	defer user.Close()
	p.tunnels.Store(user, nil)
	defer p.tunnels.Delete(user)
	_, _ = io.WriteString(user, "HTTP/1.1 200 OK\r\n\r\n")
	go func() { _, _ = io.Copy(countingWriter{user, &p.down}, node) }()
	_, _ = io.CopyN(countingWriter{node, &p.up}, user, cmp.Or(p.cutAfter.Load(), math.MaxInt64))
}

// startProxy returns a proxy to c's nodes, and its address.
func startProxy(t *testing.T, c *cluster.Cluster) (*connectProxy, string) {
	proxy := &connectProxy{nodes: map[string]bool{}}
	for _, node := range c.Nodes() {
		proxy.nodes[node.Addr] = true
	}
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	return proxy, server.Listener.Addr().String()
}

func TestASendThroughShortTunnelsEndsOrTimesOut(t *testing.T) {
	t.Parallel()
	const size = 20e6
	c := ct.Start(t, cluster.Options{Relays: 4})
	proxy, addr := startProxy(t, c)
	alice := *c.User("alice")
	alice.Env = []string{"HTTPS_PROXY=http://ann:right%40word@" + addr, "NO_PROXY=a.invalid"}
	path, want := ct.Package(t, 0, size, 1)

	proxy.cutAfter.Store(12e3) // enough for a call, and too little for any range of a piece
	ct.Fails(t, alice.Run(t.Context(), "send", path, "--to", "bob", "--timeout", "5s"), 75, "no progress for 5s")

	proxy.cutAfter.Store(60e3)
	proxy.up.Store(0)
	sent := ct.Must(alice.Send(t.Context(), path, "bob", "--timeout", "60s"))(t)
	if up := proxy.up.Load(); up > 2*size {
		t.Errorf("the proxy carried %d bytes up", up)
	}
	ct.Receive(t, c.User("bob"), sent.Delivery, want)
}

func TestDeliveryThroughAProxy(t *testing.T) {
	t.Parallel()
	const size = 5 << 20
	c := ct.Start(t, cluster.Options{Relays: 4})
	proxy, addr := startProxy(t, c)
	behind := func(name, password, exceptions string) *cluster.User {
		user := *c.User(name)
		user.Env = []string{"HTTPS_PROXY=http://ann:" + password + "@" + addr, "NO_PROXY=" + exceptions}
		return &user
	}
	path, want := ct.Package(t, 0, size, 1)
	sent := ct.Must(behind("alice", "right%40word", "a.invalid").Send(t.Context(), path, "bob"))(t)
	for _, args := range [][]string{{"send", path, "--to", "alice"}, {"receive", sent.Delivery, "--out", t.TempDir()}, {"inbox"}} {
		run := behind("bob", "hunter2", "a.invalid").Run(t.Context(), append(args, "--timeout", "20s")...)
		ct.Fails(t, run, 1, addr, "407")
		if refused := proxy.refused.Swap(0); refused > 3 {
			t.Errorf("%s failed to log in %d times", args[0], refused)
		}
		if strings.Contains(run.Stdout+run.Stderr, "hunter2") {
			t.Errorf("the password shows: %s", run.Stderr)
		}
	}
	ct.Receive(t, behind("bob", "right%40word", "a.invalid"), sent.Delivery, want)
	if proxy.up.Load() < size || proxy.down.Load() < size {
		t.Errorf("the proxy carried %d bytes up and %d down", proxy.up.Load(), proxy.down.Load())
	}
	volunteer := behind("bob", "hunter2", "a.invalid")
	ct.Check(t, volunteer.Run(t.Context(), "relay", "status", "--dir", c.Relays()[0].Dir).Err())
	ct.Check(t, volunteer.Run(t.Context(), "dev", "add", "--dir", c.Dir, "--relays", "1").Err())
	status := ct.Must(behind("alice", "hunter2", "127.0.0.0/8").Status(t.Context(), sent.Delivery))(t)
	ct.Check(t, ct.Want("bob's state", status.Of(c.User("bob")), "complete"))
}

func behindProxy(c *cluster.Cluster, name, addr string) *cluster.User {
	user := *c.User(name)
	user.Env = []string{"HTTPS_PROXY=http://ann:right%40word@" + addr, "NO_PROXY=a.invalid"}
	return &user
}

func TestAProxysRefusalIsNamedOnce(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 4})
	path, _ := ct.Package(t, 0, 100_000, 1)
	id := ct.Must(c.User("alice").Send(t.Context(), path, "bob"))(t).Delivery
	for name, refused := range map[string][]*cluster.Node{"relays": c.Relays(), "all nodes": c.Nodes()} {
		own, _ := ct.Package(t, 0, 100_000, 2)
		for _, args := range [][]string{{"receive", id, "--out", t.TempDir()}, {"send", own, "--to", "alice"}} {
			t.Run(args[0]+" without "+name, func(t *testing.T) {
				t.Parallel()
				proxy, addr := startProxy(t, c)
				proxy.fail(func(to string) int {
					if slices.ContainsFunc(refused, func(node *cluster.Node) bool { return node.Addr == to }) {
						return http.StatusForbidden
					}
					return 0
				})
				run := behindProxy(c, "bob", addr).Run(t.Context(), append(args, "--timeout", "8s")...)
				_, last, _ := strings.Cut(run.Stderr, "baton: no progress")
				if ct.Fails(t, run, 75, "whoever runs the proxy", "baton network update"); strings.Count(last, "the proxy "+addr+" refuses") != 1 || regexp.MustCompile("quorum|custody|piece").MatchString(last) {
					t.Errorf("it says:\n%s", run.Stderr)
				}
			})
		}
	}
}

func TestAShortOutageOfTheProxyEndsNoTransfer(t *testing.T) {
	t.Parallel()
	const size, outage = 12e6, 3 * time.Second
	c := ct.Start(t, cluster.Options{Relays: 4})
	for _, status := range []int{hangUp, http.StatusServiceUnavailable, http.StatusForbidden, http.StatusProxyAuthRequired} {
		t.Run(cmp.Or(http.StatusText(status), "no answer"), func(t *testing.T) {
			t.Parallel()
			proxy, addr := startProxy(t, c)
			interrupt := func(run *cluster.Process, moved *atomic.Int64) cluster.Result {
				ct.Eventually(t, time.Minute, func() error { return ct.Want("under way", moved.Load() > size/6, true) })
				proxy.fail(func(string) int { return status })
				time.Sleep(outage)
				proxy.fault.Store(nil)
				return run.Wait()
			}
			path, want := ct.Package(t, 0, size, 1)
			send := behindProxy(c, "alice", addr).Start(t.Context(), "send", path, "--to", "bob", "--limit", "3MB", "--timeout", "60s", "--json")
			sent := ct.Must(cluster.Last[cluster.Transfer](interrupt(send, &proxy.up)))(t)
			proxy.down.Store(0)
			receive := behindProxy(c, "bob", addr).Start(t.Context(), "receive", sent.Delivery, "--out", t.TempDir(), "--limit", "3MB", "--timeout", "60s", "--json")
			ct.Check(t, want.Check(ct.Must(cluster.Last[cluster.Transfer](interrupt(receive, &proxy.down)))(t).Path))
		})
	}
}

// The proxy refuses a further connection just as it would a forbidden address.
func TestDeliveryThroughAProxyThatLimitsConnections(t *testing.T) {
	t.Parallel()
	const mostConns = 8
	c := ct.Start(t, cluster.Options{Relays: 12})
	proxy, _ := startProxy(t, c)
	places := make(chan struct{}, mostConns)
	limited := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		select {
		case places <- struct{}{}:
			defer func() { <-places }()
			proxy.ServeHTTP(w, r)
		default:
			w.WriteHeader(http.StatusForbidden)
		}
	}))
	t.Cleanup(limited.Close)
	alice, bob := *c.User("alice"), *c.User("bob")
	alice.Env = []string{"HTTPS_PROXY=http://ann:right%40word@" + limited.Listener.Addr().String(), "NO_PROXY=a.invalid"}
	bob.Env = alice.Env
	path, want := ct.Package(t, 0, 20e6, 1)
	ct.Receive(t, &bob, ct.Must(alice.Send(t.Context(), path, "bob", "--timeout", "2m"))(t).Delivery, want, "--timeout", "2m")
}

package registry_test

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/core/wire"
	"baton/internal/lab/kit/memnet"
	"baton/internal/remote/follow"
	"baton/internal/role/registry"
	"baton/internal/storage/nodedir"
)

var quiet = slog.New(slog.DiscardHandler)

// A world is five registries and some followers in one process.
type world struct {
	t         *testing.T
	key       *identity.Key
	net       *network.Network
	records   []*recordNode
	withdrawn sync.Map
	spent     sync.Map     // a serial, and the first relay that showed it
	source    atomic.Value // if set, the IP address from which record nodes see every call come
	boots     byte
	newAddr   func() string
}

type recordNode struct {
	*registry.Service
	node *nodedir.Node
	port *port
	stop func()
}

type relayNode struct {
	*follow.Follower
	node    *nodedir.Node
	port    *port
	boot    roster.Boot
	report  atomic.Value
	notices chan follow.Notice
	stop    func()
}

// A port stays bound while its node is stopped, so that nothing else takes it.
// It then hangs up on every caller.
type port struct {
	net.Listener
	conns atomic.Pointer[chan net.Conn]
}

func listen(t *testing.T, addr string) *port {
	t.Helper()
	listener, err := transport.Listen(t.Context(), addr)
	check(t, err)
	p := &port{Listener: listener}
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			if conns := p.conns.Load(); conns != nil {
				*conns <- conn
			} else {
				_ = conn.Close()
			}
		}
	}()
	return p
}

// A tenant is one run's use of a port.
type tenant struct {
	*port
	world *world
	conns chan net.Conn
	done  <-chan struct{}
}

type movedConn struct {
	net.Conn
	remote net.Addr
}

func (c movedConn) RemoteAddr() net.Addr { return c.remote }

func (l tenant) Close() error { l.port.conns.Store(nil); return nil }

func (l tenant) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		if ip, ok := l.world.source.Load().(string); ok {
			conn = movedConn{conn, &net.TCPAddr{IP: net.ParseIP(ip), Port: 1}}
		}
		return conn, nil
	case <-l.done:
		return nil, http.ErrServerClosed
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newWorld is on real sockets.
func newWorld(t *testing.T) *world {
	t.Parallel()
	return startWorld(t, func() string { return "127.0.0.1:0" })
}

// inFakeTime runs test beside others, in a world for which no time passes while the disk or the machine stalls.
func inFakeTime(t *testing.T, test func(*testing.T, *world)) {
	t.Parallel()
	memnet.InFakeTime(t, func(t *testing.T) { test(t, startWorld(t, func() string { return memnet.NewHost().Addr(0) })) })
}

func startWorld(t *testing.T, newAddr func() string) *world {
	w := &world{t: t, key: identity.NewKey(), newAddr: newAddr}
	w.net = &network.Network{ID: w.key.ID(), Faulty: 1, Private: true, TimeScale: 60, Timers: network.DefaultTimers(60)}
	for range 5 {
		r := &recordNode{port: listen(t, newAddr())}
		r.node = &nodedir.Node{Role: nodedir.Record, Dir: t.TempDir(), Key: identity.NewKey(), Listen: r.port.Addr().String()}
		check(t, nodedir.Init(r.node))
		r.node.Network = w.net
		w.records, w.net.Records = append(w.records, r), append(w.net.Records, network.Peer{ID: r.node.Key.ID(), Addr: r.node.Listen})
	}
	w.startRecords()
	return w
}

func (w *world) serve(key *identity.Key, p *port, mount func(*http.ServeMux), run func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(w.t.Context())
	mux, conns := http.NewServeMux(), make(chan net.Conn, 1024)
	mount(mux)
	p.conns.Store(&conns)
	var group sync.WaitGroup
	server := transport.Server{Key: key, Line: new(transport.Line), Handler: mux, MaxConns: 1000, Log: quiet}
	group.Go(func() { _ = server.Serve(ctx, tenant{p, w, conns, ctx.Done()}) })
	group.Go(func() { _ = run(ctx) })
	stop = func() { cancel(); group.Wait() }
	w.t.Cleanup(stop)
	return stop
}

func (w *world) startRecords() {
	for _, r := range w.records {
		r.Service = registry.New(registry.Config{
			Node: r.node, Client: w.client(r.node.Key), Log: quiet,
			Members: w,
		})
		r.stop = w.serve(r.node.Key, r.port, r.Mount, r.Run)
	}
}

func (w *world) Withdrawn(serial network.Serial) bool {
	_, withdrawn := w.withdrawn.Load(serial)
	return withdrawn
}

func (w *world) Confirm(invite network.Issued) (network.Good, roster.RankKey, error) {
	good, err := invite.Confirm(func(network.Issued) error {
		if first, _ := w.spent.LoadOrStore(invite.Serial, invite.Member); first != invite.Member {
			return wire.Conflict.Refuse("this invite admits one relay")
		}
		return nil
	})
	return good, roster.RankKey(invite.Serial), err
}

func (*world) Insider(identity.ID) error { return nil }

func (w *world) stopRecords() {
	for _, r := range w.records {
		r.stop()
	}
}

func (w *world) client(key *identity.Key) *transport.Client {
	client := transport.NewClient(key, new(transport.Line))
	w.t.Cleanup(client.Close)
	return client
}

func (w *world) invite(n byte) network.Token {
	return network.NewToken(w.net, w.key, network.Invite{Role: network.Relay, Serial: network.Serial{n}, Volunteer: string('a' + rune(n))}, identity.NewKey())
}

// newRelay makes a relay, and does not start it.
func (w *world) newRelay(token network.Token, listenAt string) *relayNode {
	r := &relayNode{port: listen(w.t, listenAt), notices: make(chan follow.Notice, 1000)}
	key, addr := identity.NewKey(), r.port.Addr().String()
	r.node = &nodedir.Node{
		Role: nodedir.Relay, Dir: w.t.TempDir(), Key: key, Network: w.net, Listen: addr,
		Relay: nodedir.RelaySettings{Member: token.Claim(key.ID()), Addr: addr, Capacity: 1000, Uplink: 1000},
	}
	check(w.t, nodedir.Init(r.node))
	r.report.Store(follow.Report{Free: 1000})
	return r
}

func (w *world) start(r *relayNode) *relayNode {
	w.boots++
	r.boot = roster.Boot{w.boots}
	r.Follower = follow.New(follow.Config{
		Node: r.node, Client: w.client(r.node.Key), Boot: r.boot, Log: quiet,
		Report: func() follow.Report { return r.report.Load().(follow.Report) },
		Notice: func(n follow.Notice) { r.notices <- n },
	})
	r.stop = w.serve(r.node.Key, r.port, r.Mount, r.Run)
	return r
}

// relays starts n relays, and waits until each has all in its roster.
func (w *world) relays(n byte) (relays []*relayNode) {
	for i := range n {
		relays = append(relays, w.start(w.newRelay(w.invite(i), w.newAddr())))
	}
	for _, r := range relays {
		w.await("a full roster", func() bool { return len(r.Roster().Relays()) == int(n) && r.Fresh() })
	}
	for _, r := range w.records {
		w.await("a full view", func() bool { return len(r.Roster().Relays()) == int(n) })
	}
	return relays
}

func (w *world) await(what string, holds func() bool) {
	w.t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			w.t.Fatal(errors.New("waited in vain for " + what))
		}
	}
}

// seenBy returns r's entry in another relay's roster, or a zero one.
func (r *relayNode) seenBy(other *relayNode) roster.Relay {
	entry, _ := other.Roster().Get(r.node.Key.ID())
	return entry
}

package memnet

import (
	"cmp"
	"context"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"

	"baton/internal/system/wait"
)

const (
	// dialTime is the least that a dial takes, so that fake time passes in a loop of refused dials.
	dialTime = 200 * time.Microsecond
	// redialTime is how long TCP waits before it repeats a dial that nothing answered.
	redialTime = time.Second
)

// A Program owns ports and connections on a host, as a process does.
type Program struct {
	host           *Host
	paused, killed bool
}

// NewProgram returns one that has no ports or connections yet.
func (h *Host) NewProgram() *Program { return &Program{host: h} }

// Context returns a context under which p is the one that dials and listens.
func (p *Program) Context(ctx context.Context) context.Context {
	return context.WithValue(ctx, programKey{}, p)
}

// Pause lets no byte pass to or from p until [Program.Resume]. Dials to its ports
// still succeed, since a kernel completes them. Its goroutines and timers go on.
func (p *Program) Pause() { p.host.change(func() { p.paused = true }) }

// Resume undoes [Program.Pause].
func (p *Program) Resume() { p.host.change(func() { p.paused = false }) }

// Kill closes p's ports and connections, and lets it open no more, so that it can say no farewell.
func (p *Program) Kill() {
	var listeners []*listener
	p.host.change(func() {
		p.killed, p.paused, listeners = true, false, slices.Collect(maps.Values(p.host.listeners))
	})
	for _, l := range listeners {
		if l.owner == p {
			_ = l.Close()
		}
	}
	for _, c := range p.host.open() {
		if c.out.from == p {
			_ = c.Close()
		}
	}
}

// A path is the present state of the way between two programs.
type path struct {
	stalled bool
	delay   time.Duration // one way
}

func between(a, b *Program) (way path) {
	for _, p := range [...]*Program{a, b} {
		p.host.mu.Lock()
		way.stalled = way.stalled || p.host.cutOff || p.paused
		way.delay += p.host.line.Delay
		p.host.mu.Unlock()
	}
	return way
}

func tcpAddr(ip netip.Addr, port uint16) *net.TCPAddr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(ip, port))
}

func (p *Program) dial(ctx context.Context, to *Host, port uint16) (net.Conn, error) {
	kernel := to.NewProgram() // which is never paused
	for between(p, kernel).stalled || to.verdict(p.host) == Drop {
		if err := wait.Sleep(ctx, redialTime); err != nil {
			return nil, failure("dial", err)
		}
	}
	if err := wait.Sleep(ctx, max(2*between(p, kernel).delay, dialTime)); err != nil {
		return nil, failure("dial", err)
	}
	to.mu.Lock()
	l := to.listeners[port]
	to.mu.Unlock()
	if l == nil || to.verdict(p.host) == Reject {
		return nil, failure("dial", syscall.ECONNREFUSED)
	}
	near := &conn{in: newPipe(l.owner, p), out: newPipe(p, l.owner), remote: l.Addr()}
	p.host.mu.Lock()
	near.local, p.host.conns[near] = tcpAddr(cmp.Or(p.host.ip, to.ip), p.host.pickPort()), true
	killed := p.killed
	p.host.mu.Unlock()
	if killed || !l.offer(&conn{in: near.out, out: near.in, local: near.remote, remote: near.local}) {
		_ = near.Close()
		return nil, failure("dial", syscall.ECONNREFUSED)
	}
	return near, nil
}

// A listener is open while its host lists it.
type listener struct {
	owner   *Program
	host    *Host
	port    uint16
	changed *sync.Cond
	backlog []*conn
}

func (p *Program) listen(port uint16) (net.Listener, error) {
	h := p.host
	h.mu.Lock()
	defer h.mu.Unlock()
	switch {
	case p.killed:
		return nil, failure("listen", net.ErrClosed)
	case port == 0:
		port = h.pickPort()
	case h.listeners[port] != nil:
		return nil, failure("listen", syscall.EADDRINUSE)
	}
	h.listeners[port] = &listener{owner: p, host: h, port: port, changed: sync.NewCond(&h.mu)}
	return h.listeners[port], nil
}

// isOpen needs the host's mutex.
func (l *listener) isOpen() bool { return l.host.listeners[l.port] == l }

// offer reports whether l takes c.
func (l *listener) offer(c *conn) bool {
	l.host.mu.Lock()
	defer l.host.mu.Unlock()
	if l.isOpen() {
		l.host.conns[c] = true
		l.backlog = append(l.backlog, c)
		l.changed.Signal()
	}
	return l.isOpen()
}

func (l *listener) Addr() net.Addr { return tcpAddr(l.host.ip, l.port) }

func (l *listener) Accept() (net.Conn, error) {
	l.host.mu.Lock()
	defer l.host.mu.Unlock()
	for ; l.isOpen(); l.changed.Wait() {
		if len(l.backlog) > 0 {
			c := l.backlog[0]
			l.backlog = l.backlog[1:]
			return c, nil
		}
	}
	return nil, failure("accept", net.ErrClosed)
}

func (l *listener) Close() error {
	l.host.mu.Lock()
	if l.isOpen() {
		delete(l.host.listeners, l.port)
	}
	backlog := l.backlog
	l.backlog = nil
	l.changed.Broadcast()
	l.host.mu.Unlock()
	for _, c := range backlog {
		_ = c.Close()
	}
	return nil
}

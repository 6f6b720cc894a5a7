package memnet

import (
	"context"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"baton/internal/system/wait"
)

const (
	// dialTime is the least that a dial takes, so that fake time passes in a loop of refused dials.
	dialTime = 200 * time.Microsecond
	// redialTime is how long TCP waits before it repeats a dial that nothing answered.
	redialTime = time.Second
	// firstFreePort is the first of the ports that a host picks by itself.
	firstFreePort = 32768
)

// stranger is the address of callers whose context names no host.
var stranger = netip.MustParseAddr("240.0.0.1")

var hostCount atomic.Uint32

// A State is how a host takes part in the network.
type State int

const (
	// Up is the state of a new host.
	Up State = iota
	// Stalled hosts complete the dials to their open ports, as the kernel of a paused
	// program does, but no byte passes to or from them until they are up again.
	Stalled
	// CutOff hosts are stalled, and dials to and from them get no answer either.
	CutOff
)

// A Line is a host's connection to the network. The zero value has no delay and no limit.
type Line struct {
	Delay    time.Duration // added to everything that the host sends or receives
	Up, Down int64         // bytes a second
}

// A Host is a machine with one address. It is safe for concurrent use within one synctest bubble.
type Host struct {
	ip netip.Addr

	mu               sync.Mutex
	state            State
	line             Line
	upFree, downFree time.Time // when the line has carried all that it was given
	ports            uint16    // how many it has picked
	listeners        map[uint16]*listener
	conns            map[*conn]bool
}

// NewHost adds a host, in a /24 of its own.
func NewHost() *Host {
	n := hostCount.Add(1)
	h := newHost(netip.AddrFrom4([4]byte{240 + byte(n>>16), byte(n >> 8), byte(n), 1}))
	hosts.Store(h.ip, h)
	return h
}

func newHost(ip netip.Addr) *Host {
	return &Host{ip: ip, listeners: map[uint16]*listener{}, conns: map[*conn]bool{}}
}

// Addr returns the address of a port. Listening on port 0 picks a free one.
func (h *Host) Addr(port uint16) string { return netip.AddrPortFrom(h.ip, port).String() }

// Context returns a context under which every dial comes from h.
func (h *Host) Context(ctx context.Context) context.Context {
	return context.WithValue(ctx, hostKey{}, h)
}

// SetLine applies to the bytes that are written from now on.
func (h *Host) SetLine(line Line) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.line = line
}

// SetState also applies to the connections that are open.
func (h *Host) SetState(state State) {
	h.mu.Lock()
	h.state = state
	h.mu.Unlock()
	for _, c := range h.open() {
		c.in.change(func() {})
		c.out.change(func() {})
	}
}

// Reset closes every port and connection of h, as the kernel does for a program that is killed.
func (h *Host) Reset() {
	h.mu.Lock()
	listeners := slices.Collect(maps.Values(h.listeners))
	h.mu.Unlock()
	for _, l := range listeners {
		_ = l.Close()
	}
	for _, c := range h.open() {
		_ = c.Close()
	}
}

func (h *Host) open() []*conn {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Collect(maps.Keys(h.conns))
}

func (h *Host) look() (State, Line) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.state, h.line
}

// between returns the worse state of two hosts, and the time that a byte takes from one to the other.
func between(a, b *Host) (State, time.Duration) {
	aState, aLine := a.look()
	bState, bLine := b.look()
	return max(aState, bState), aLine.Delay + bLine.Delay
}

// carry books one direction of the line for n bytes, and returns when they have passed.
func (h *Host) carry(n int, up bool) time.Time {
	h.mu.Lock()
	defer h.mu.Unlock()
	free, rate := &h.downFree, h.line.Down
	if up {
		free, rate = &h.upFree, h.line.Up
	}
	if now := time.Now(); free.Before(now) {
		*free = now
	}
	if rate > 0 {
		*free = free.Add(time.Duration(n) * time.Second / time.Duration(rate))
	}
	return *free
}

// pickPort needs h.mu.
func (h *Host) pickPort() uint16 {
	for {
		h.ports++
		if port := firstFreePort | h.ports; h.listeners[port] == nil {
			return port
		}
	}
}

func (h *Host) tcpAddr(port uint16) *net.TCPAddr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(h.ip, port))
}

func (h *Host) dial(ctx context.Context, to *Host, port uint16) (net.Conn, error) {
	state, delay := between(h, to)
	for ; state == CutOff; state, delay = between(h, to) {
		if err := wait.Sleep(ctx, redialTime); err != nil {
			return nil, failure("dial", err)
		}
	}
	if err := wait.Sleep(ctx, max(2*delay, dialTime)); err != nil {
		return nil, failure("dial", err)
	}
	out, in := newPipe(h, to), newPipe(to, h)
	h.mu.Lock()
	near := &conn{in: in, out: out, local: h.tcpAddr(h.pickPort()), remote: to.tcpAddr(port)}
	h.conns[near] = true
	h.mu.Unlock()
	if !to.offer(port, &conn{in: out, out: in, local: near.remote, remote: near.local}) {
		_ = near.Close()
		return nil, failure("dial", syscall.ECONNREFUSED)
	}
	return near, nil
}

// offer reports whether a listener takes c.
func (h *Host) offer(port uint16, c *conn) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	l := h.listeners[port]
	if l != nil {
		h.conns[c] = true
		l.backlog = append(l.backlog, c)
		l.changed.Signal()
	}
	return l != nil
}

func (h *Host) forget(c *conn) {
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.conns, c)
}

// A listener is open while its host lists it. The host's mutex guards it.
type listener struct {
	host    *Host
	port    uint16
	changed *sync.Cond
	backlog []*conn
}

func (h *Host) listen(port uint16) (net.Listener, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if port == 0 {
		port = h.pickPort()
	} else if h.listeners[port] != nil {
		return nil, failure("listen", syscall.EADDRINUSE)
	}
	h.listeners[port] = &listener{host: h, port: port, changed: sync.NewCond(&h.mu)}
	return h.listeners[port], nil
}

func (l *listener) Addr() net.Addr { return l.host.tcpAddr(l.port) }

func (l *listener) Accept() (net.Conn, error) {
	l.host.mu.Lock()
	defer l.host.mu.Unlock()
	for ; l.host.listeners[l.port] == l; l.changed.Wait() {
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
	if l.host.listeners[l.port] == l {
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

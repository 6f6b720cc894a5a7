package memnet

import (
	"maps"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// firstFreePort is the first of the ports that a host picks by itself.
const firstFreePort = 32768

var hostCount atomic.Uint32

// A Line is a host's connection to the network. The zero value has no delay and no limit.
type Line struct {
	Delay    time.Duration // added to everything that the host sends or receives
	Up, Down int64         // bytes a second
}

// A Host is a machine with one address. It is safe for concurrent use within one synctest bubble.
type Host struct {
	ip netip.Addr // a visitor has none

	mu               sync.Mutex // also guards its programs and listeners
	cutOff           bool
	firewall         func(caller *Host) Verdict // or nil
	line             Line
	upFree, downFree time.Time // when the line has carried all that it was given
	ports            uint16    // how many it has picked
	listeners        map[uint16]*listener
	conns            map[*conn]bool
}

// NewHost adds a host, in a /24 of its own.
func NewHost() *Host {
	h, n := NewVisitor(), hostCount.Add(1)
	h.ip = netip.AddrFrom4([4]byte{240 + byte(n>>16), byte(n >> 8), byte(n), 1})
	hosts.Store(h.ip, h)
	return h
}

// NewVisitor returns a host whose calls come from the address of whichever host it calls,
// as those of an operator who logs in there. A dial whose context names no program uses one.
func NewVisitor() *Host { return &Host{listeners: map[uint16]*listener{}, conns: map[*conn]bool{}} }

// Addr returns the address of a port. Listening on port 0 picks a free one.
func (h *Host) Addr(port uint16) string { return netip.AddrPortFrom(h.ip, port).String() }

// SetLine applies to the bytes that are written from now on.
func (h *Host) SetLine(line Line) { h.change(func() { h.line = line }) }

// CutOff leaves every dial to or from h unanswered, and stalls its connections, until [Host.Reconnect].
func (h *Host) CutOff() { h.change(func() { h.cutOff = true }) }

// Reconnect undoes [Host.CutOff]. The connections that both ends have kept go on, and have lost nothing.
func (h *Host) Reconnect() { h.change(func() { h.cutOff = false }) }

// A Verdict is what a firewall does with a dial.
type Verdict int

// A rejected dial is refused at once, and a dropped one gets no answer.
const (
	Admit Verdict = iota
	Reject
	Drop
)

// SetFirewall has judge decide on each new dial to h. Nil admits all.
func (h *Host) SetFirewall(judge func(caller *Host) Verdict) { h.change(func() { h.firewall = judge }) }

func (h *Host) verdict(caller *Host) Verdict {
	h.mu.Lock()
	judge := h.firewall
	h.mu.Unlock()
	if judge == nil {
		return Admit
	}
	return judge(caller)
}

// change makes an edit, and has whoever waits on a connection of h look again.
func (h *Host) change(edit func()) {
	h.mu.Lock()
	edit()
	h.mu.Unlock()
	for _, c := range h.open() {
		c.in.change(func() {})
		c.out.change(func() {})
	}
}

func (h *Host) open() []*conn {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Collect(maps.Keys(h.conns))
}

func (h *Host) forget(c *conn) {
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.conns, c)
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

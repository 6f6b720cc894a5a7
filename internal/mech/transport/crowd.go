package transport

import (
	"container/list"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"time"
)

// A connection that has been idle for less than this is not surplus: it is in a
// handshake, or between two calls.
const surplusAge = 5 * time.Second

// A crowd is a server's connections. When they reach the limit it closes the one
// that has gone longest without a request, so idle and abandoned connections
// never keep a caller out. A client repeats a call that meets a closed one.
//
// With a share, the last quarter of the limit is kept for the sources that have
// less than that. Until then a source may have any number, as an office has.
type crowd struct {
	limit, share int
	idle         int // if not 0, more idle connections than this are surplus

	mu      sync.Mutex
	open    map[net.Conn]*guest
	quiet   list.List // of *guest, longest first
	sources map[netip.Prefix]*source
}

// A source is an IPv4 address, or an IPv6 network.
type source struct {
	prefix netip.Prefix
	open   int
	quiet  list.List
}

type guest struct {
	conn      net.Conn
	source    *source
	rested    time.Time
	all, same *list.Element // its places in the two lists; nil while a request is served
}

func newCrowd(limit, share int) *crowd {
	return &crowd{limit: limit, share: share, open: map[net.Conn]*guest{}, sources: map[netip.Prefix]*source{}}
}

func (c *crowd) note(conn net.Conn, state http.ConnState) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch g := c.open[conn]; {
	case g == nil && state == http.StateNew:
		c.admit(conn)
	case g == nil, state == http.StateNew: // it was closed here, or net/http got it after the handshake
	case state == http.StateActive:
		c.wake(g)
	case state == http.StateIdle:
		c.rest(g)
		c.makeRoom()
	default:
		c.forget(g)
	}
	for c.idle > 0 && c.quiet.Len() > c.idle && time.Since(c.quiet.Front().Value.(*guest).rested) >= surplusAge {
		c.closeFirst(&c.quiet)
	}
}

func (c *crowd) admit(conn net.Conn) {
	prefix := prefixOf(conn.RemoteAddr())
	if c.sources[prefix] == nil {
		c.sources[prefix] = &source{prefix: prefix}
	}
	g := &guest{conn: conn, source: c.sources[prefix]}
	c.open[conn] = g
	if g.source.open++; c.share > 0 && g.source.open > c.share && len(c.open) > c.limit-c.limit/4 {
		c.rest(g) // so it goes itself if all the source's others are at work
		c.closeFirst(&g.source.quiet)
		return
	}
	c.makeRoom()
	c.rest(g)
}

// Source returns the IPv4 address or the IPv6 network from which a [Server] got a request.
func Source(r *http.Request) netip.Prefix {
	return prefixOf(r.Context().Value(connKey{}).(*secureConn).RemoteAddr())
}

func prefixOf(addr net.Addr) netip.Prefix {
	const siteBits = 64
	remote, _ := netip.ParseAddrPort(addr.String()) // of a TCP connection
	ip := remote.Addr().Unmap()
	prefix, _ := ip.Prefix(min(ip.BitLen(), siteBits))
	return prefix
}

func (c *crowd) rest(g *guest) {
	c.wake(g)
	g.all, g.same, g.rested = c.quiet.PushBack(g), g.source.quiet.PushBack(g), time.Now()
}

func (c *crowd) wake(g *guest) {
	if g.all != nil {
		c.quiet.Remove(g.all)
		g.source.quiet.Remove(g.same)
		g.all, g.same = nil, nil
	}
}

func (c *crowd) forget(g *guest) {
	c.wake(g)
	delete(c.open, g.conn)
	if g.source.open--; g.source.open == 0 {
		delete(c.sources, g.source.prefix)
	}
}

func (c *crowd) makeRoom() {
	if len(c.open) >= c.limit && c.quiet.Len() > 0 {
		c.closeFirst(&c.quiet)
	}
}

func (c *crowd) closeFirst(quiet *list.List) {
	g := quiet.Front().Value.(*guest)
	c.forget(g)
	_ = g.conn.Close()
}

package transport

import (
	"container/list"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"time"

	"baton/internal/core/identity"
)

// A connection that has been idle for less than this is not surplus: it is in a
// handshake, or between two calls.
const surplusAge = 5 * time.Second

// handshakeTime is enough for a far caller to make its first request.
const handshakeTime = 2 * time.Second

// accepted holds a server's connections. When they reach the limit it closes an idle connection of the caller that
// has the most, so idle and abandoned connections never keep a caller out. A client repeats a call that finds its
// connection closed.
//
// A connection is long-lived if its caller waits for updates on it. The caller would replace it at once, so closing
// it frees nothing. It is therefore never surplus, and is closed last.
//
// If share is set, the last quarter of the limit is reserved for origins that have fewer connections than share.
// Below that, one origin may have any number, as an office behind one address does.
type accepted struct {
	limit, share int
	idle         int // if not 0, more spare connections than this are surplus
	few          int // if not 0, see [accepted.ration]

	mu      sync.Mutex
	open    map[net.Conn]*inbound
	quiet   list.List // the idle connections, as *inbound, longest idle first
	spare   list.List // those of quiet that are not long-lived
	origins map[netip.Prefix]*origin
}

// An origin is an IPv4 address, or an IPv6 network.
type origin struct {
	prefix netip.Prefix
	open   int
	quiet  list.List
	keys   map[identity.ID]int // how many of quiet each key has
}

type inbound struct {
	conn          net.Conn
	origin        *origin
	key           identity.ID // zero until the handshake has ended
	rested        time.Time
	all, same     *list.Element // its places in the two lists; nil while a request is served
	spare         *list.Element // likewise, but always nil if it is long-lived
	longLived     bool
	spliced, flow bool
}

func newAccepted(limit, share int) *accepted {
	return &accepted{limit: limit, share: share, open: map[net.Conn]*inbound{}, origins: map[netip.Prefix]*origin{}}
}

func (c *accepted) note(conn net.Conn, state http.ConnState) {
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
	for c.surplus() {
		c.closeHeaviest(&c.spare, surplusAge)
	}
}

// surplus reports whether too many connections have been idle for long.
func (c *accepted) surplus() bool {
	if c.idle == 0 || c.spare.Len() <= c.idle {
		return false
	}
	e := c.spare.Back()
	for range c.spare.Len() - c.idle - 1 {
		e = e.Prev()
	}
	return time.Since(e.Value.(*inbound).rested) >= surplusAge
}

func (c *accepted) admit(conn net.Conn) {
	prefix := prefixOf(conn.RemoteAddr())
	if c.origins[prefix] == nil {
		c.origins[prefix] = &origin{prefix: prefix, keys: map[identity.ID]int{}}
	}
	g := &inbound{conn: conn, origin: c.origins[prefix]}
	c.open[conn] = g
	if g.origin.open++; c.share > 0 && g.origin.open > c.share && len(c.open) > c.limit-c.limit/4 {
		c.rest(g) // so the new connection is itself closed if all the others from its source are busy
		c.closeHeaviest(&g.origin.quiet, 0)
		return
	}
	c.makeRoom()
	c.rest(g)
}

// Source returns the IPv4 address or the IPv6 network from which a [Server] got a request.
func Source(r *http.Request) netip.Prefix {
	return prefixOf(r.Context().Value(connKey{}).(*secureConn).RemoteAddr())
}

func prefixOf(addr net.Addr) netip.Prefix { return Site(addrPortOf(addr).Addr().Unmap()) }

// Site returns what counts as one caller: an IPv4 address, or an IPv6 network.
func Site(ip netip.Addr) netip.Prefix {
	const siteBits = 64
	prefix, _ := ip.Prefix(min(ip.BitLen(), siteBits))
	return prefix
}

func (c *accepted) rest(g *inbound) {
	c.wake(g)
	g.all, g.same, g.rested = c.quiet.PushBack(g), g.origin.quiet.PushBack(g), time.Now()
	if g.origin.keys[g.key]++; !g.longLived {
		g.spare = c.spare.PushBack(g)
	}
}

func (c *accepted) wake(g *inbound) {
	if g.spare != nil {
		c.spare.Remove(g.spare)
		g.spare = nil
	}
	if g.all != nil {
		c.quiet.Remove(g.all)
		g.origin.quiet.Remove(g.same)
		g.all, g.same = nil, nil
		if g.origin.keys[g.key]--; g.origin.keys[g.key] == 0 {
			delete(g.origin.keys, g.key)
		}
	}
}

func (c *accepted) forget(g *inbound) {
	c.wake(g)
	delete(c.open, g.conn)
	if g.origin.open--; g.origin.open == 0 {
		delete(c.origins, g.origin.prefix)
	}
}

func (c *accepted) makeRoom() {
	if len(c.open) >= c.limit && c.quiet.Len() > 0 {
		c.closeHeaviest(&c.quiet, 0)
	}
}

// closeHeaviest closes one of the connections that have been idle for age. It chooses the source with the most idle
// connections, and within that source the key with the most. Counts up to the share are treated as equal. Among
// equals it prefers a spare connection, and then a splice, whose caller can use another middle relay. Neither
// preference applies to a connection that may still be in its handshake. The longest idle time breaks any tie.
func (c *accepted) closeHeaviest(quiet *list.List, age time.Duration) {
	now := time.Now()
	weight := func(g *inbound) [3]int {
		ofKey := 0
		if g.key != (identity.ID{}) {
			ofKey = g.origin.keys[g.key]
		}
		return [3]int{max(g.origin.quiet.Len(), c.share), max(ofKey, c.share), g.dispensable(now)}
	}
	worst := quiet.Front().Value.(*inbound)
	most := weight(worst)
	for e := quiet.Front().Next(); e != nil && now.Sub(e.Value.(*inbound).rested) >= age; e = e.Next() {
		if w := weight(e.Value.(*inbound)); slices.Compare(w[:], most[:]) > 0 {
			worst, most = e.Value.(*inbound), w
		}
	}
	c.close(worst)
}

func (c *accepted) close(g *inbound) {
	c.forget(g)
	_ = g.conn.Close()
}

// dispensable ranks g for closing. The higher the result, the less g's caller would miss it.
func (g *inbound) dispensable(now time.Time) int {
	switch {
	case now.Sub(g.rested) < handshakeTime:
	case !g.longLived:
		return 2
	case g.spliced:
		return 1
	}
	return 0
}

// ration notes that conn has become a flow. Once long-lived and busy connections take three quarters of the limit,
// each key may have only a few flows. For a flow beyond those, ration closes the key's longest idle spare flow, or
// else conn. Busy flows can't be closed to make room, so without this rule a few callers' extra flows would push out
// the only connections of all other callers.
func (c *accepted) ration(conn net.Conn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	newest := c.open[conn]
	if newest == nil {
		return
	}
	if newest.flow = true; c.few == 0 || newest.longLived || len(c.open)-c.spare.Len() <= c.limit-c.limit/4 {
		return
	}
	flows, worst := 0, newest
	for _, g := range c.open {
		if g.flow && g.key == newest.key {
			if flows++; g.spare != nil && (worst == newest || g.rested.Before(worst.rested)) {
				worst = g
			}
		}
	}
	if flows > c.few {
		c.close(worst)
	}
}

// identify notes the key that conn has proved.
func (c *accepted) identify(conn net.Conn, key identity.ID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if g := c.open[conn]; g != nil {
		c.wake(g)
		g.key = key
		c.rest(g)
	}
}

// markLongLived notes that conn's caller waits for news on it.
func (c *accepted) markLongLived(conn net.Conn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if g := c.open[conn]; g != nil {
		if g.longLived = true; g.spare != nil {
			c.rest(g)
		}
	}
}

// splice notes that conn is passed on to another relay. Only its two ends know whether it is still needed, and they
// close it when it is not.
func (c *accepted) splice(conn net.Conn) {
	c.markLongLived(conn)
	c.mu.Lock()
	defer c.mu.Unlock()
	if g := c.open[conn]; g != nil {
		g.spliced = true
	}
}

// touch notes that conn has moved bytes.
func (c *accepted) touch(conn net.Conn) { c.note(conn, http.StateIdle) }

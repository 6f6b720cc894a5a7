package transport

import (
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"baton/internal/core/identity"
)

type fakeConn struct {
	net.Conn
	from   string
	closed bool
}

func (c *fakeConn) Close() error { c.closed = true; return nil }

func (c *fakeConn) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(netip.MustParseAddr(c.from), 1))
}

func TestOneAddressCannotFillAServer(t *testing.T) {
	for name, address := range map[string]func(int) string{
		"IPv4": func(int) string { return "192.0.2.1" },
		"IPv6": func(i int) string { return fmt.Sprintf("2001:db8::%x", i) },
	} {
		c := newAccepted(100, 4)
		connect := func(from string, state http.ConnState) *fakeConn {
			conn := &fakeConn{from: from}
			c.note(conn, http.StateNew)
			c.note(conn, state)
			return conn
		}
		early := connect("198.51.100.1", http.StateIdle)
		var office []*fakeConn
		for i := range 200 {
			if conn := connect(address(i), http.StateActive); !conn.closed {
				office = append(office, conn)
			}
		}
		if len(office) != 74 || early.closed {
			t.Fatalf("%s: one source has %d connections of 100; another's was closed: %v", name, len(office), early.closed)
		}
		c.note(office[9], http.StateIdle)
		if next := connect(address(0), http.StateActive); next.closed || !office[9].closed || early.closed {
			t.Fatalf("%s: a new connection did not take the place of its source's idle one", name)
		}
		for i := range 24 {
			if connect(fmt.Sprint("203.0.113.", i/4), http.StateActive).closed {
				t.Fatalf("%s: connection %d of the other sources was refused", name, i)
			}
		}
		for conn := range c.open {
			c.note(conn, http.StateClosed)
		}
		if len(c.origins)+c.quiet.Len() > 0 {
			t.Fatalf("%s: with no connection, %d sources are remembered", name, len(c.origins))
		}
	}
}

func TestOnlyLongIdleConnectionsAreSurplus(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, conns := newAccepted(100, 0), make([]*fakeConn, 10)
		c.idle = 3
		closed := func() (indexes []int) {
			for i, conn := range conns {
				if conn.closed {
					indexes = append(indexes, i)
				}
			}
			return indexes
		}
		for i := range conns {
			conns[i] = &fakeConn{from: "192.0.2.1"}
			c.note(conns[i], http.StateNew)
		}
		c.note(conns[0], http.StateActive)
		if len(closed()) > 0 {
			t.Fatalf("a burst of handshakes lost %v", closed())
		}
		time.Sleep(surplusAge)
		if c.note(conns[1], http.StateActive); fmt.Sprint(closed()) != "[2 3 4 5 6]" {
			t.Fatalf("closed %v, not the longest idle ones past the limit", closed())
		}
	})
}

func TestLightConnectionsCloseOnlyTheirOwn(t *testing.T) {
	for name, c := range map[string]struct {
		limit, idle int
		from        func(i int) string
		key         func(i int) byte
	}{
		"one key at the honest one's address": {100, 0, func(int) string { return "192.0.2.1" }, func(int) byte { return 2 }},
		"fresh keys at a few addresses":       {100, 0, func(i int) string { return fmt.Sprint("203.0.113.", max(i%3, i-200)) }, func(i int) byte { return byte(2 + i) }},
		"more than may stay idle":             {1000, 30, func(int) string { return "192.0.2.1" }, func(int) byte { return 2 }},
	} {
		synctest.Test(t, func(t *testing.T) {
			accepted := newAccepted(c.limit, 4)
			accepted.idle = c.idle
			connect := func(from string, key byte) *fakeConn {
				conn := &fakeConn{from: from}
				accepted.note(conn, http.StateNew)
				accepted.identify(conn, identity.ID{key})
				return conn
			}
			honest := connect("192.0.2.1", 1)
			for i := range 250 {
				connect(c.from(i), c.key(i))
				time.Sleep(time.Second / 10)
			}
			if honest.closed || len(accepted.open) > 100 {
				t.Errorf("%s: %d connections are open, and the honest one is closed: %t", name, len(accepted.open), honest.closed)
			}
		})
	}
}

func TestStandingConnectionsAreNoSurplusAndGoLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newAccepted(10, 0)
		c.idle = 2
		var conns []*fakeConn
		connect := func(longLived bool) {
			conn := &fakeConn{from: fmt.Sprint("192.0.2.", len(conns))}
			if c.note(conn, http.StateNew); longLived {
				c.markLongLived(conn)
			}
			conns = append(conns, conn)
		}
		wantClosed := func(want ...int) {
			t.Helper()
			for i, conn := range conns {
				if conn.closed != slices.Contains(want, i) {
					t.Fatalf("connection %d is closed: %t; only %v should be", i, conn.closed, want)
				}
			}
		}
		for i := range 8 {
			connect(i < 5)
		}
		time.Sleep(time.Minute)
		connect(true)
		wantClosed(5)
		for range 3 {
			connect(false)
		}
		wantClosed(5, 6, 7)
		connect(false) // the spare ones that are left may be in their handshakes
		wantClosed(0, 5, 6, 7)
	})
}

func TestStandingConnectionsPushOutNoLighterCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, honest := newAccepted(100, 4), &fakeConn{from: "192.0.2.1"}
		c.note(honest, http.StateNew)
		for i := range 250 {
			conn := &fakeConn{from: fmt.Sprint("203.0.113.", max(i%3, i-200))}
			c.note(conn, http.StateNew)
			c.markLongLived(conn)
			time.Sleep(time.Second / 10)
		}
		if honest.closed || len(c.open) > 100 {
			t.Errorf("%d connections are open, and the honest one is closed: %t", len(c.open), honest.closed)
		}
	})
}

func TestACrowdedServerGivesAKeyOnlyAFewFlows(t *testing.T) {
	c := newAccepted(16, 0)
	c.few = 2
	flow := func(key byte, longLived bool) *fakeConn {
		conn := &fakeConn{from: "192.0.2.1"}
		c.note(conn, http.StateNew)
		if c.identify(conn, identity.ID{key}); longLived {
			c.markLongLived(conn)
		}
		c.note(conn, http.StateActive)
		c.ration(conn)
		return conn
	}
	first := flow(1, false)
	for range 20 {
		flow(1, false)
	}
	if len(c.open) != 12 || first.closed {
		t.Fatalf("one key has %d flows, and its first is closed: %t", len(c.open), first.closed)
	}
	for i := range 3 {
		if closed := flow(2, false).closed; closed != (i == c.few) {
			t.Fatalf("flow %d of another key is closed: %t", i, closed)
		}
	}
	if c.note(first, http.StateIdle); flow(1, false).closed || !first.closed {
		t.Fatal("a new flow did not take the place of its key's idle one")
	}
	if flow(1, true).closed {
		t.Fatal("the connection on which a caller waits for news was closed")
	}
}

func TestASpliceGoesAfterSpareConnectionsAndBeforeStandingOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newAccepted(4, 0)
		connect := func(becomes func(net.Conn)) *fakeConn {
			conn := &fakeConn{from: "192.0.2.1"}
			c.note(conn, http.StateNew)
			becomes(conn)
			time.Sleep(handshakeTime)
			return conn
		}
		conns := []*fakeConn{connect(c.markLongLived), connect(c.splice), connect(c.touch)}
		for next := 2; next >= 0; next-- {
			connect(c.markLongLived)
			if got := slices.IndexFunc(conns, func(conn *fakeConn) bool { return conn.closed }); got != next {
				t.Fatalf("connection %d is closed, when it is the turn of %d", got, next)
			}
		}
	})
}

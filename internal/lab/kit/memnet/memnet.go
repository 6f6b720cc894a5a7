// Package memnet is a network in memory, on which the real roles run in the fake time
// of testing/synctest. A real socket would keep that time from advancing.
//
// Importing the package puts it behind [transport.Sockets]. Its hosts have addresses in
// 240.0.0.0/4, which no real network routes. Other addresses are still reached by TCP,
// except by a [Program] of this network.
package memnet

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"syscall"

	"baton/internal/connect/transport"
)

var addresses = netip.MustParsePrefix("240.0.0.0/4")

// hosts maps each address to its host. All tests of a program share it, and no address is used twice.
var hosts sync.Map

func init() {
	transport.Sockets = router{tcp: transport.Sockets}
}

type router struct{ tcp transport.Network }

type programKey struct{}

// route returns the program that acts under ctx and the host at addr, each of which may be nil.
func route(ctx context.Context, addr string) (from *Program, to *Host, port uint16, inMemory bool) {
	from, _ = ctx.Value(programKey{}).(*Program)
	parsed, _ := netip.ParseAddrPort(addr) // a name is no host's address
	if found, ok := hosts.Load(parsed.Addr()); ok {
		to = found.(*Host)
	}
	return from, to, parsed.Port(), from != nil || addresses.Contains(parsed.Addr())
}

func (r router) Listen(ctx context.Context, addr string) (net.Listener, error) {
	program, host, port, inMemory := route(ctx, addr)
	switch {
	case !inMemory:
		return r.tcp.Listen(ctx, addr)
	case host == nil || program != nil && program.host != host:
		return nil, failure("listen", syscall.EADDRNOTAVAIL)
	case program == nil:
		program = host.NewProgram()
	}
	return program.listen(port)
}

func (r router) Dial(ctx context.Context, addr string) (net.Conn, error) {
	from, to, port, inMemory := route(ctx, addr)
	switch {
	case !inMemory:
		return r.tcp.Dial(ctx, addr)
	case to == nil:
		return nil, failure("dial", syscall.EHOSTUNREACH)
	case from == nil:
		from = NewVisitor().NewProgram()
	}
	return from.dial(ctx, to, port)
}

func failure(op string, err error) error { return &net.OpError{Op: op, Net: "tcp", Err: err} }

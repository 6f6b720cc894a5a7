package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"syscall"
	"time"

	"github.com/libp2p/go-reuseport"

	"baton/internal/system/wait"
)

const (
	// crossTimeout outlasts TCP's repeat of a lost first packet, which comes after a second.
	crossTimeout = 2 * time.Second
	// firstRedial doubles, so that an address that refuses is dialled six times.
	firstRedial = 50 * time.Millisecond
)

// ErrNoCrossing means that both ends of a punch were introduced, and no connection came of it.
var ErrNoCrossing = errors.New("a router or a firewall lets no direct connection through")

// A portSharer is a [Network] on which several sockets can have one local port, as a punch needs.
type portSharer interface {
	// dialFrom picks a free port if from has none.
	dialFrom(ctx context.Context, from netip.AddrPort, addr string) (net.Conn, error)
	listenBeside(ctx context.Context, at netip.AddrPort) (net.Listener, error)
}

func sharePort(network, addr string, conn syscall.RawConn) error {
	return errors.Join(tune(network, addr, conn), reuseport.Control(network, addr, conn))
}

func (tcpNetwork) dialFrom(ctx context.Context, from netip.AddrPort, addr string) (net.Conn, error) {
	return (&net.Dialer{Control: sharePort, LocalAddr: net.TCPAddrFromAddrPort(from)}).DialContext(ctx, "tcp", addr)
}

func (tcpNetwork) listenBeside(ctx context.Context, at netip.AddrPort) (net.Listener, error) {
	config := net.ListenConfig{Control: sharePort}
	config.SetMultipathTCP(false) // see [tcpNetwork.Listen]
	return config.Listen(ctx, "tcp", at.String())
}

// cross dials from f's port to an address that dials it at the same time. TCP makes one connection of the two.
//
// With listen set, cross also accepts a call from any other port of that IP address. That connects a caller whose
// router changes ports, provided that this end's router lets the call in.
func (f *foothold) cross(ctx context.Context, to netip.AddrPort, listen bool) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, crossTimeout)
	defer cancel()
	ways := []way{{open: func(ctx context.Context, _ func()) (net.Conn, error) { return f.keepDialling(ctx, to) }}}
	if listen {
		if listener, err := f.ports.listenBeside(ctx, f.port()); err == nil {
			context.AfterFunc(ctx, func() { _ = listener.Close() })
			ways = append(ways, way{open: func(context.Context, func()) (net.Conn, error) { return acceptFrom(listener, to.Addr()) }})
		}
	}
	conn, err := race(ctx, ways)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNoCrossing, err)
	}
	return conn, nil
}

// keepDialling tries again after a reset, with which some routers answer a packet that comes too early.
func (f *foothold) keepDialling(ctx context.Context, to netip.AddrPort) (net.Conn, error) {
	pauses := wait.Backoff{First: firstRedial, Longest: time.Minute}
	for {
		again := time.After(pauses.Next())
		conn, err := f.ports.dialFrom(ctx, f.port(), to.String())
		if err == nil || wait.Until(ctx, again) != nil {
			return conn, err
		}
	}
}

func acceptFrom(listener net.Listener, ip netip.Addr) (net.Conn, error) {
	for {
		conn, err := listener.Accept()
		if err != nil || addrPortOf(conn.RemoteAddr()).Addr() == ip {
			return conn, err
		}
		_ = conn.Close()
	}
}

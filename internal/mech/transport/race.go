package transport

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"baton/internal/core/network"
)

// headStart is how long a peer's first address has to accept before the second is tried beside it.
const headStart = 250 * time.Millisecond

// An opener makes a whole connection to addr. It calls accepted once TCP has connected.
type opener func(ctx context.Context, addr string, accepted func()) (net.Conn, error)

// race returns the first connection that opens to either of a peer's addresses. The
// second is tried as soon as the first fails, or has not accepted in its head start.
func race(ctx context.Context, list string, open opener) (net.Conn, error) {
	addrs := network.Addrs(list)
	if len(addrs) == 1 {
		return open(ctx, list, func() {})
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	conns, errs, over := make(chan net.Conn), make(chan error, network.Families), make(chan struct{})
	defer close(over)
	try := func(addr string, accepted func()) {
		conn, err := open(ctx, addr, accepted)
		if err != nil {
			errs <- err
			return
		}
		select {
		case conns <- conn:
		case <-over:
			_ = conn.Close() // it came second
		}
	}
	trySecond := sync.OnceFunc(func() { go try(addrs[1], func() {}) })
	late := time.AfterFunc(headStart, trySecond)
	defer late.Stop()
	go try(addrs[0], func() { late.Stop() })
	for failure := error(nil); ; trySecond() {
		select {
		case conn := <-conns:
			return conn, nil
		case err := <-errs:
			if failure != nil {
				return nil, fmt.Errorf("%w; %w", failure, err)
			}
			failure = err
		}
	}
}

// Resolve returns the IP addresses that HOST:PORT stands for, in one order for all who ask.
func Resolve(ctx context.Context, addr string) (resolved []netip.AddrPort, _ error) {
	host, port, err := network.SplitAddr(addr)
	if err != nil {
		return nil, err
	}
	ips, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	for _, ip := range ips {
		resolved = append(resolved, netip.AddrPortFrom(ip.Unmap(), port))
	}
	slices.SortFunc(resolved, netip.AddrPort.Compare)
	return resolved, err
}

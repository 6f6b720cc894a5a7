package transport

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"

	"baton/internal/core/network"
)

const (
	// headStart is how long a peer's address has to accept before the next is tried beside it.
	headStart = 250 * time.Millisecond
	// middleHeadStart is for the whole handshake, since a middle relay may accept and then stall.
	middleHeadStart = 1250 * time.Millisecond
)

// A way is one method of opening a connection, handshake included. It calls accepted once no other way needs to be
// tried while it goes on.
type way struct {
	open      func(ctx context.Context, accepted func()) (net.Conn, error)
	headStart time.Duration
}

// race returns the first connection that opens in any of the ways. Each is tried as
// soon as one before it fails, or the last has used up its head start.
func race(ctx context.Context, ways []way) (_ net.Conn, failure error) {
	if len(ways) == 1 {
		return ways[0].open(ctx, func() {})
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	conns, errs, over := make(chan net.Conn), make(chan error, len(ways)), make(chan struct{})
	defer close(over)
	for running := 0; running+len(ways) > 0; {
		var late <-chan time.Time
		if len(ways) > 0 {
			next, timer := ways[0], time.NewTimer(ways[0].headStart)
			ways, late, running = ways[1:], timer.C, running+1
			go func() {
				conn, err := next.open(ctx, func() { timer.Stop() })
				if err != nil {
					errs <- err
					return
				}
				select {
				case conns <- conn:
				case <-over:
					_ = conn.Close() // another came first
				}
			}()
		}
		select {
		case conn := <-conns:
			return conn, nil
		case <-late:
		case err := <-errs:
			if running--; failure == nil {
				failure = err
			} else if !strings.Contains(failure.Error(), err.Error()) {
				failure = fmt.Errorf("%w; %w", failure, err)
			}
		}
	}
	return nil, failure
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

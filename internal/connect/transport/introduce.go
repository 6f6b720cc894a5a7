package transport

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"time"

	"baton/internal/core/wire"
	"baton/internal/system/wait"
)

// This file is a middle relay's part in a punch. It dials nobody, and passes on only what it sees itself.

// A sighting is the address from which a middle relay has a connection.
type sighting struct {
	IP   [16]byte
	Port uint16
}

func (s sighting) addr() netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom16(s.IP).Unmap(), s.Port)
}

func addrPortOf(addr net.Addr) netip.AddrPort {
	parsed, _ := netip.ParseAddrPort(addr.String()) // of a TCP connection
	return parsed
}

// A distance is the round trip that one end of a punch has measured to the middle relay.
type distance struct{ RoundTrip time.Duration }

// farthest bounds the wait that one end's claim can cause the other.
const farthest = time.Second

// introduce asks the relay that caller names to call back, and then tells each of the two the other's address. The
// nearer end is told later, so that both dial at the same moment, and neither router gets a packet that it does not
// expect yet.
func (b *Rendezvous) introduce(ctx context.Context, caller *socket, n note) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	attached, err := b.await(ctx, func(callback wire.CallbackRequest) error {
		if callback.Caller = n.Caller; !b.RequestCallback(n.Target, callback, prefixOf(caller.RemoteAddr())) {
			return errNotAttached
		}
		return nil
	})
	if err != nil {
		return
	}
	ends := [2]*socket{caller, attached}
	context.AfterFunc(ctx, func() { _ = caller.Close() })
	go attached.closeOn(caller.closed) // only the caller's connection counts against the server's limit
	var trips [2]time.Duration
	for i, end := range ends {
		told, err := expectNote[distance](end, distanceNote)
		if err != nil {
			return
		}
		trips[i] = min(max(told.RoundTrip, 0), farthest)
	}
	var both sync.WaitGroup
	for i, end := range ends {
		both.Go(func() {
			if wait.Sleep(ctx, (trips[1-i]-trips[i])/2) == nil {
				tellAndLinger(end, ends[1-i].RemoteAddr())
			}
		})
	}
	both.Wait()
}

// tellAndLinger leaves it to the other end to hang up, since its router may free the port with the connection.
func tellAndLinger(s *socket, seen net.Addr) {
	addr := addrPortOf(seen)
	if writeNote(s, sightingNote, sighting{addr.Addr().As16(), addr.Port()}) == nil {
		_, _ = s.peek()
	}
}

package transport

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/share"
	"baton/internal/core/wire"
)

// A station is a relay that echoes streams.
type station struct {
	network.Peer
	client     *Client
	rendezvous *Rendezvous
}

func newStation(t *testing.T, callback func(identity.ID, wire.CallbackRequest, netip.Prefix) bool) station {
	key := identity.NewKey()
	listener, err := Listen(t.Context(), "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	s := station{Peer: network.Peer{ID: key.ID(), Addr: listener.Addr().String()}, client: NewLocalClient(key)}
	s.rendezvous = NewRendezvous(key.ID(), s.client, 1e9)
	s.rendezvous.RequestCallback = callback
	server := Server{Key: key, Line: s.client.Line(), Handler: http.NewServeMux(), MaxConns: 8, Rendezvous: s.rendezvous, Log: slog.Default()}
	server.Streams = func(stream *Stream) { _, _ = io.Copy(stream.conn, stream) }
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(t.Context(), listener) })
	t.Cleanup(serving.Wait)
	return s
}

func TestAnOutboundOnlyRelayIsSplicedOrCallsBack(t *testing.T) {
	hidden, impostor, caller := newStation(t, nil), newStation(t, nil), newStation(t, nil)
	var known sync.Map // the roster
	through := func(attached station) station {
		s := newStation(t, func(target identity.ID, callback wire.CallbackRequest, _ netip.Prefix) bool {
			addr, _ := known.Load(callback.Caller)
			return target == hidden.ID && attached.rendezvous.Answer(t.Context(), addr.(string), callback) == nil
		})
		known.Store(s.ID, s.Addr)
		return s
	}
	known.Store(caller.ID, caller.Addr)
	middle, liar := through(hidden), through(impostor)
	sent := bytes.Repeat([]byte("piece"), 100_000)
	echo := func(to network.Peer) (*Stream, error) {
		stream, err := caller.client.Dial(t.Context(), to)
		if err != nil {
			return nil, err
		}
		go stream.Write(sent) //nolint:errcheck // the read fails too
		got := make([]byte, len(sent))
		if _, err := io.ReadFull(stream, got); err != nil || !bytes.Equal(got, sent) {
			t.Fatalf("the echo differs: %v", err)
		}
		return stream, nil
	}

	caller.rendezvous.SetReachable(true)
	for range 20 { // more than its server has places
		stream, err := echo(network.Peer{ID: hidden.ID, Addr: network.AddrList(network.Via(liar.Addr), network.Via(middle.Addr))})
		if err != nil || middle.rendezvous.SplicedBytes() > 0 {
			t.Fatalf("a call-back took %d bytes of the middle relay: %v", middle.rendezvous.SplicedBytes(), err)
		}
		defer stream.Close()
	}
	caller.rendezvous.SetReachable(false)
	if _, err := echo(network.Peer{ID: hidden.ID, Addr: network.Via(middle.Addr)}); err != nil || middle.rendezvous.SplicedBytes() < int64(len(sent)) {
		t.Fatalf("a splice took %d bytes of the middle relay: %v", middle.rendezvous.SplicedBytes(), err)
	}
	if _, err := echo(network.Peer{ID: hidden.ID, Addr: network.Via(liar.Addr)}); !errors.Is(err, ErrWrongKey) {
		t.Errorf("a middle relay passed another off as the relay: %v", err)
	}
	if _, err := echo(network.Peer{ID: impostor.ID, Addr: network.Via(middle.Addr)}); err == nil {
		t.Error("a middle relay led to one that is not attached")
	}
}

func TestCallersShareASplicesRateByAddress(t *testing.T) {
	const rate, greedyConns = 4_000_000, 8
	s, began := newSplices(rate), time.Now()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var got [2]Line
	for i := range 1 + greedyConns {
		who := min(i, 1)
		caller, callerEnd := net.Pipe()
		attached, attachedEnd := net.Pipe()
		context.AfterFunc(ctx, func() { _ = caller.Close() })
		go s.join(newSocket(callerEnd, &got[who]), newSocket(attachedEnd, new(Line)), func(bool) {}, payer{account: share.Address(netip.PrefixFrom(netip.AddrFrom4([4]byte{3: byte(who)}), 32))})
		go io.Copy(io.Discard, caller)                              //nolint:errcheck // it ends with the test
		go io.Copy(attached, bytes.NewReader(make([]byte, 4*rate))) //nolint:errcheck // likewise
	}
	for got[0].Sent()+got[1].Sent() < rate {
		time.Sleep(10 * time.Millisecond)
	}
	if modest, greedy := got[0].Sent(), got[1].Sent(); 4*modest < greedy || time.Since(began) < time.Second/2 {
		t.Errorf("in %s, one connection got %d bytes and another caller's %d got %d", time.Since(began), modest, greedyConns, greedy)
	}
}

// The attached relay opens its connection and then reads nothing, as if it were frozen.
func TestAMiddleRelayStopsThoughItsSpliceIsStuck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		key := identity.NewKey()
		middle := NewRendezvous(key.ID(), NewLocalClient(key), 1e9)
		frozen, frozenEnd := net.Pipe()
		defer frozen.Close()
		middle.RequestCallback = func(_ identity.ID, callback wire.CallbackRequest, _ netip.Prefix) bool {
			middle.claim(callback.Token) <- newSocket(frozenEnd, new(Line))
			return true
		}
		front := &frontListener{server: Server{Line: new(Line), Rendezvous: middle}, accepted: newAccepted(8, 0), places: semaphore.NewWeighted(1)}
		front.places.TryAcquire(1)
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		caller, callerEnd := net.Pipe()
		front.enter(ctx, callerEnd, identity.ID{})
		if err := writeNote(caller, spliceNote, note{}); err != nil {
			t.Fatal(err)
		} else if _, err := caller.Write([]byte("piece")); err != nil {
			t.Fatal(err)
		}
		var stopped atomic.Bool
		go func() { front.visitors.Wait(); stopped.Store(true) }()
		time.Sleep(time.Second)
		stop()
		if time.Sleep(time.Second); !stopped.Load() {
			t.Error("the server still waits for the splice")
		}
	})
}

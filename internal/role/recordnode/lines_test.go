package recordnode

import (
	"context"
	"errors"
	"net/http"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"baton/internal/connect/transport"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/wire"
	"baton/internal/remote/chain"
)

func TestACrowdKeepsOutNeitherRecordNodesNorThePollsOfRelays(t *testing.T) {
	inFakeTime(t, func(t *testing.T) {
		const timeout, crowd = 10500 * time.Microsecond, 50
		own, peerKey, relayKey := identity.NewKey(), identity.NewKey(), identity.NewKey()
		is := func(key *identity.Key) func(identity.ID) bool {
			return func(id identity.ID) bool { return id == key.ID() }
		}
		l := newLines(timeout, is(peerKey), is(relayKey), prometheus.NewCounterVec(prometheus.CounterOpts{Name: "busy"}, []string{"step"}))
		var crowded atomic.Bool
		fillLines := func() { // just ahead of a caller
			if !crowded.Load() {
				return
			}
			time.Sleep(time.Second)
			for i := range byte(crowd) {
				source := netip.PrefixFrom(netip.AddrFrom4([4]byte{192, 0, 2, i}), 32)
				go func() { _ = l.greet(t.Context(), source) }()
				go func() { _, _ = l.calls.Wait(t.Context(), source.String(), "") }()
			}
			synctest.Wait()
		}
		mux, listener := http.NewServeMux(), listen(t)
		transport.ServeEcho(mux)
		transport.Handle(mux, wire.Watch, func(context.Context, identity.ID, wire.WatchRequest) (none wire.WatchReply, _ error) {
			return none, nil
		})
		greet := func(ctx context.Context, source netip.Prefix) error { fillLines(); return l.greet(ctx, source) }
		handler := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { fillLines(); l.inTurn(mux).ServeHTTP(w, r) })
		server := transport.Server{Key: own, Line: &transport.Line{}, Turn: greet, Handler: handler, MaxConns: 10, Log: quiet}
		background(t, func(ctx context.Context) { _ = server.Serve(ctx, listener) })
		node := network.Peer{ID: own.ID(), Addr: listener.Addr().String()}

		echo := func(c *transport.Client) error {
			_, err := transport.Do(t.Context(), c, node, wire.Echo, nil)
			return err
		}
		poll := func(c *transport.Client) error {
			_, err := transport.Do(t.Context(), c, node, wire.Watch, wire.WatchRequest{})
			return err
		}
		connected := func(key *identity.Key) *transport.Client {
			c := transport.NewClient(key, &transport.Line{})
			t.Cleanup(c.Close)
			check(t, echo(c))
			return c
		}
		peer, relay, user := connected(peerKey), connected(relayKey), connected(identity.NewKey())
		crowded.Store(true)
		for name, c := range map[string]struct {
			call   func(*transport.Client) error
			caller *transport.Client
			busy   bool
		}{
			"a record node's call": {echo, peer, false},
			"a relay's poll":       {poll, relay, false},
			"a relay's other call": {echo, relay, true},
			"a user's poll":        {poll, user, true},
		} {
			if err := c.call(c.caller); wire.Busy.Has(err) != c.busy || !c.busy && err != nil {
				t.Errorf("%s got %v", name, err)
			}
		}

		peer.Close()
		if err := echo(peer); err != nil {
			t.Errorf("a record node's handshake got %v", err)
		}
		l.mu.Lock()
		clear(l.sources) // the test's callers all have one address
		l.mu.Unlock()
		user.Close()
		if err := echo(user); !errors.Is(err, transport.ErrBusy) || !fault.Later.Has(err) || chain.Unanswered(err) {
			t.Errorf("a user's handshake got %v", err)
		}
	})
}

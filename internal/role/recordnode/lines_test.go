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
		var crowdsClass atomic.Value
		fillLines := func() { // just ahead of a caller
			if !crowded.Load() {
				return
			}
			time.Sleep(time.Second)
			for i := range byte(crowd) {
				source := netip.PrefixFrom(netip.AddrFrom4([4]byte{192, 0, 2, i}), 32)
				if l.relaySources.Remove(source); crowdsClass.Load() == ofRelays {
					l.relaySources.Add(source, struct{}{})
				}
				go func() { _ = l.greet(t.Context(), source) }()
				go func() { _, _ = l.calls.Wait(t.Context(), crowdsClass.Load().(string), source.String(), "") }()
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
			crowd  string
			busy   bool
		}{
			"a record node's call":        {echo, peer, ofUsers, false},
			"a relay's poll":              {poll, relay, ofRelays, false},
			"a relay's call among relays": {echo, relay, ofRelays, true},
			"a relay's call among users":  {echo, relay, ofUsers, false},
			"a user's poll among users":   {poll, user, ofUsers, true},
			"a user's poll among relays":  {poll, user, ofRelays, false},
		} {
			crowdsClass.Store(c.crowd)
			if err := c.call(c.caller); wire.Busy.Has(err) != c.busy || !c.busy && err != nil {
				t.Errorf("%s got %v", name, err)
			}
		}

		crowdsClass.Store(ofUsers)
		peer.Close()
		if err := echo(peer); err != nil {
			t.Errorf("a record node's handshake got %v", err)
		}
		l.mu.Lock()
		clear(l.sources) // the test's callers all have one address
		l.mu.Unlock()
		crowdsClass.Store(ofRelays)
		relay.Close()
		if err := echo(relay); !errors.Is(err, transport.ErrBusy) {
			t.Errorf("a relay's handshake among relays got %v", err)
		}
		l.relaySources.Purge()
		user.Close()
		if err := echo(user); err != nil {
			t.Errorf("a user's handshake among relays got %v", err)
		}
		crowdsClass.Store(ofUsers)
		user.Close()
		if err := echo(user); !errors.Is(err, transport.ErrBusy) || !fault.Later.Has(err) || chain.Unanswered(err) {
			t.Errorf("a user's handshake got %v", err)
		}
	})
}

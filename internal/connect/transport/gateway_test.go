package transport

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/system/sysproxy"
)

func TestAGatewayDialsAPrivateAddressOnlyInAPrivateNetwork(t *testing.T) {
	listener, err := Listen(t.Context(), "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	for _, addr := range []string{"127.0.0.1:" + port, "localhost:" + port, network.Via("127.0.0.1:" + port)} {
		for _, private := range []bool{false, true} {
			conn, err := NewGateway(&network.Network{Private: private}, nil, 0, 0).dial(t.Context(), network.Peer{Addr: addr})
			if err == nil {
				_ = conn.Close()
			}
			if (err == nil) != private {
				t.Errorf("%s, in a network that is private (%v): %v", addr, private, err)
			}
		}
	}
}

func TestEveryKindOfClientReachesAGatewayThroughTheSystemsProxy(t *testing.T) {
	gateway := identity.NewKey().ID().Short() + ".baton.test:443" // since the answer for a name is kept
	for _, name := range []string{"HTTPS_PROXY", "https_proxy", "NO_PROXY", "no_proxy"} {
		t.Setenv(name, "")
	}
	var asked atomic.Int64
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if w.Header().Set("Connection", "close"); r.Host == gateway {
			asked.Add(1)
		}
	}))
	defer proxy.Close()
	sysproxy.Find = func(string) string { return proxy.URL }
	defer func() { sysproxy.Find = nil }()

	key := identity.NewKey()
	n := &network.Network{ID: key.ID()}
	list := n.NextGateways([]network.Gateway{{ID: key.ID(), Addr: gateway, Region: "europe"}}, 1)
	if err := n.TakeGateways(new(signed.Sign(key, n.ID, list))); err != nil {
		t.Fatal(err)
	}
	user := NewUserClient(key, new(Line), n)
	for name, client := range map[string]*Client{
		"a user's": user, "a link owner's": user.As(key), "a looker's": user.ShowingLink(key, delivery.ID{}),
		"a restricted one": user.Within(roster.Filter{Regions: []string{"europe"}}, statement.Offer{}), "a fleeting one": user.Fleeting(),
	} {
		_ = client.Probe(t.Context(), network.Peer{Addr: proxy.Listener.Addr().String()}) // where no node is
		if asked.Swap(0) != 1 {
			t.Errorf("%s did not ask the proxy", name)
		}
	}
}

func TestAFullGatewayIsNamedAndTheTransferIsTold(t *testing.T) {
	t.Setenv("NO_PROXY", "*")
	listener, err := Listen(t.Context(), "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	key, addr := identity.NewKey(), listener.Addr().String()
	n := &network.Network{ID: key.ID(), Private: true}
	if err := n.TakeGateways(new(signed.Sign(key, n.ID, n.NextGateways([]network.Gateway{{ID: key.ID(), Addr: addr}}, 1)))); err != nil {
		t.Fatal(err)
	}
	full := NewGateway(n, func(context.Context, wire.Caller, netip.Prefix, identity.ID) (Permit, error) {
		return Permit{}, ErrGatewayFull
	}, 0, 0)
	server := Server{Key: key, Line: new(Line), MaxConns: 8, Log: slog.New(slog.DiscardHandler), Streams: func(s *Stream) { full.Serve(t.Context(), s) }}
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() { _ = server.Serve(t.Context(), listener) })

	told := false
	relay := network.Peer{ID: identity.NewKey().ID(), Addr: addr} // where another key answers
	if _, err = NewUserClient(identity.NewKey(), new(Line), n).Dial(WhenCrowded(t.Context(), func(int) { told = true }), relay); !errors.Is(err, ErrGatewayFull) || !told {
		t.Errorf("the transfer is told: %t, and the error is %v", told, err)
	}
}

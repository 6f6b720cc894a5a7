package sender

import (
	"net"
	"sync/atomic"
	"testing"

	"baton/internal/connect/transport"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/roster"
	"baton/internal/core/signed"
	"baton/internal/home"
)

// hangUp returns an address at which each call is counted and closed.
func hangUp(t *testing.T, calls *atomic.Int64) string {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			calls.Add(1)
			_ = conn.Close()
		}
	}()
	return listener.Addr().String()
}

func TestASurveyPassesOnlyAGatewayThatTheDeliveryAllows(t *testing.T) {
	t.Setenv("NO_PROXY", "*")
	var calls atomic.Int64
	key := identity.NewKey()
	n := &network.Network{ID: key.ID(), Private: true}
	list := n.NextGateways([]network.Gateway{{ID: key.ID(), Addr: hangUp(t, &calls), Region: "europe"}}, 1)
	if err := n.TakeGateways(new(signed.Sign(key, n.ID, list))); err != nil {
		t.Fatal(err)
	}
	relay := network.Peer{Addr: hangUp(t, new(atomic.Int64))}
	options := Options{Home: &home.Home{Network: n}, Client: transport.NewUserClient(key, new(transport.Line), n)}
	for region, want := range map[string]int64{"europe": 1, "asia": 0} {
		r := &run{send: &send{Options: options, attempt: new(attempt)}, known: &record.Record{Holders: roster.Filter{Regions: []string{region}}}}
		_ = r.surveyor().Client.Probe(t.Context(), relay) // no way leads to it
		if got := calls.Swap(0); got != want {
			t.Errorf("a delivery for %s called the gateway in europe %d times", region, got)
		}
	}
}

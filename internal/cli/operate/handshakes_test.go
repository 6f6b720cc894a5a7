package operate

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"net/http"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"baton/internal/connect/transport"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/wire"
)

// handshakesSoFar returns the metric's values by result and side.
func handshakesSoFar(t *testing.T) map[string]float64 {
	t.Helper()
	registry := prometheus.NewPedanticRegistry()
	registry.MustRegister(handshakeMetrics()...)
	families, err := registry.Gather()
	if err != nil || len(families) != 1 {
		t.Fatalf("gathered %d families: %v", len(families), err)
	}
	counts := map[string]float64{}
	for _, m := range families[0].GetMetric() {
		counts[m.GetLabel()[0].GetValue()+" "+m.GetLabel()[1].GetValue()] = m.GetCounter().GetValue()
	}
	return counts
}

func TestHandshakesAreCountedOnceOnEachSide(t *testing.T) {
	before := handshakesSoFar(t)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	listener, err := transport.Listen(ctx, "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	key, mux, served := identity.NewKey(), http.NewServeMux(), make(chan error, 1)
	transport.ServeEcho(mux)
	server := transport.Server{Key: key, Line: new(transport.Line), Handler: mux, MaxConns: 16, Log: slog.New(slog.DiscardHandler)}
	go func() { served <- server.Serve(ctx, listener) }()
	call := func(client *transport.Client, id identity.ID) error {
		_, err := transport.Do(ctx, client, network.Peer{ID: id, Addr: listener.Addr().String()}, wire.Echo, []byte("hello"))
		return err
	}
	pooling := transport.NewLocalClient(identity.NewKey())
	defer pooling.Close()
	for range 3 { // one connection for the first client, and three for the second
		if err := errors.Join(call(pooling, key.ID()), call(pooling.Fleeting(), key.ID())); err != nil {
			t.Fatal(err)
		}
	}
	if err := call(pooling, identity.NewKey().ID()); !errors.Is(err, transport.ErrWrongKey) {
		t.Fatalf("a call to another key gave %v", err)
	}
	stop()
	if err := <-served; err != nil {
		t.Fatal(err)
	}
	got := handshakesSoFar(t)
	for labels, n := range before {
		got[labels] -= n
	}
	if want := (map[string]float64{"done client": 4, "done server": 4, "failed client": 1, "failed server": 1}); !maps.Equal(got, want) {
		t.Errorf("counted %v, want %v", got, want)
	}
}

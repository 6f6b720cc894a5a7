package transport_test

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"testing"

	"baton/internal/connect/transport"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/wire"
)

var echo = wire.Call[string, string]{Path: "/echo", MaxRequestBytes: 1 << 20, MaxReplyBytes: 1 << 20}

func start(tb testing.TB, mux *http.ServeMux) network.Peer {
	tb.Helper()
	listener, err := transport.Listen(tb.Context(), "127.0.0.1:0")
	if err != nil {
		tb.Fatal(err)
	}
	key, done := identity.NewKey(), make(chan error)
	server := transport.Server{Key: key, Line: new(transport.Line), Handler: mux, MaxConns: 100, Log: slog.New(slog.DiscardHandler)}
	go func() { done <- server.Serve(tb.Context(), listener) }()
	tb.Cleanup(func() {
		if err := <-done; err != nil {
			tb.Error(err)
		}
	})
	return network.Peer{ID: key.ID(), Addr: listener.Addr().String()}
}

func startEcho(t *testing.T) network.Peer {
	t.Helper()
	mux := http.NewServeMux()
	transport.Handle(mux, echo, func(_ context.Context, from identity.ID, text string) (string, error) {
		if text == "refuse" {
			return "", wire.Busy.Refuse("\x1b[2Jcome back")
		}
		return from.String() + text, nil
	})
	return start(t, mux)
}

func TestBothEndsProveTheirIdentity(t *testing.T) {
	peer, key, line := startEcho(t), identity.NewKey(), new(transport.Line)
	client, text := transport.NewClient(key, line), strings.Repeat("x", 700_000)
	if got, err := transport.Do(t.Context(), client, peer, echo, text); err != nil || got != key.ID().String()+text {
		t.Fatalf("got %d bytes, %v", len(got), err)
	}
	if line.Sent() < 700_000 || line.Received() < 700_000 || line.Sent() > 710_000 {
		t.Errorf("the link counted %d and %d bytes", line.Sent(), line.Received())
	}
	peer.ID = identity.NewKey().ID() // the pooled connection to this address must not serve
	if _, err := transport.Do(t.Context(), client, peer, echo, "hello"); !errors.Is(err, transport.ErrWrongKey) {
		t.Errorf("another key at the address gave %v", err)
	}
}

func TestBadMessages(t *testing.T) {
	peer, client := startEcho(t), transport.NewClient(identity.NewKey(), new(transport.Line))
	_, err := transport.Do(t.Context(), client, peer, wire.Call[int, string](echo), 7)
	if !wire.Malformed.Has(err) {
		t.Errorf("a request of the wrong type gave %v", err)
	}
	if _, err = transport.Do(t.Context(), client, peer, echo, strings.Repeat("x", 1<<20)); err == nil {
		t.Error("an oversized request was served")
	}
	narrow := echo
	narrow.MaxReplyBytes = 10
	if _, err = transport.Do(t.Context(), client, peer, narrow, "hello"); err == nil {
		t.Error("an oversized reply was read")
	}
	_, err = transport.Do(t.Context(), client, peer, echo, "refuse")
	if !wire.Busy.Has(err) || !fault.Later.Has(err) || strings.Contains(err.Error(), "\x1b") {
		t.Errorf("a refusal arrived as %q", err)
	}
}

// BenchmarkDownload moves pieces of 1 MiB over loopback. Both ends are in this
// process, so with -cpu 1 the result is their joint cost.
func BenchmarkDownload(b *testing.B) {
	piece, mux := make([]byte, 1<<20), http.NewServeMux()
	mux.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Length", "1048576")
		_, _ = w.Write(piece)
	})
	peer, client := start(b, mux), transport.NewClient(identity.NewKey(), new(transport.Line))
	into := make([]byte, len(piece))
	b.SetBytes(int64(len(piece)))
	for b.Loop() {
		req, _ := transport.NewRequest(b.Context(), http.MethodGet, peer, "/", nil)
		resp, err := client.Send(req)
		if err != nil {
			b.Fatal(err)
		}
		if _, err := io.ReadFull(resp.Body, into); errors.Join(err, resp.Body.Close()) != nil {
			b.Fatal(err)
		}
	}
}

func TestAGarbledRefusalIsStillAnAnswer(t *testing.T) {
	mux := http.NewServeMux()
	mux.HandleFunc(echo.Path, func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "\xff", http.StatusBadRequest) })
	client := transport.NewClient(identity.NewKey(), new(transport.Line))
	defer client.Close()
	if _, err := transport.Do(t.Context(), client, start(t, mux), echo, ""); !wire.Unavailable.Has(err) {
		t.Errorf("got %v, want a refusal", err)
	}
}

package host

import (
	"io"
	"log/slog"
	"net/http"
	"sync"
	"testing"

	"baton/internal/connect/transport"
	"baton/internal/core/identity"
	"baton/internal/core/merkle"
	"baton/internal/core/network"
	"baton/internal/engine/frame"
	"baton/internal/lab/kit/memnet"
)

func TestACrowdedHostRefusesAFurtherFlowButNoAudit(t *testing.T) {
	memnet.InFakeTime(t, func(t *testing.T) {
		h, key, client := New(Config{Machine: script(answer)}), identity.NewKey(), newClient()
		listener, err := transport.Listen(t.Context(), memnet.NewHost().Addr(0))
		if err != nil {
			t.Fatal(err)
		}
		server := transport.Server{Key: key, Line: new(transport.Line), Handler: http.NewServeMux(), Streams: h.Accept, MaxConns: 12, FewFlows: 2, Log: slog.New(slog.DiscardHandler)}
		var running sync.WaitGroup
		t.Cleanup(running.Wait)
		running.Go(func() { _ = h.Run(t.Context()) })
		running.Go(func() { _ = server.Serve(t.Context(), listener) })
		gives := func(bytes int) bool {
			stream, err := client.Dial(t.Context(), network.Peer{ID: key.ID(), Addr: listener.Addr().String()})
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { _ = stream.Close() })
			if err = stream.Write(frame.Append(frame.Append(nil, frame.Ours()), frame.Want{Range: frame.Range{Length: bytes}})); err == nil {
				_, err = io.ReadFull(stream, make([]byte, bytes))
			}
			return err == nil
		}
		for i := range 10 {
			if got := gives(16 << 10); got != (i < 9) {
				t.Errorf("flow %d gets its bytes: %t", i, got)
			}
		}
		if !gives(merkle.ChunkBytes) {
			t.Error("an audit's chunk is refused")
		}
	})
}

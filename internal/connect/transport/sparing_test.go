package transport_test

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"testing"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
)

func TestLateAnswersCostASparingClientNoHandshakes(t *testing.T) {
	var mu sync.Mutex
	conns, calls := map[string]bool{}, 0
	arrived, answer, echoes, mux := make(chan struct{}, 100), make(chan struct{}), http.NewServeMux(), http.NewServeMux()
	transport.Handle(echoes, echo, func(_ context.Context, _ identity.ID, text string) (string, error) {
		arrived <- struct{}{}
		<-answer
		return text, nil
	})
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		conns[r.RemoteAddr], calls = true, calls+1
		mu.Unlock()
		echoes.ServeHTTP(w, r)
	})
	peer, client := start(t, mux), transport.NewClient(identity.NewKey(), new(transport.Line)).Sparing()
	defer client.Close()

	giveUp := func(when func()) {
		ctx, cancel := context.WithCancel(t.Context())
		go func() { when(); cancel() }()
		if _, err := transport.Do(ctx, client, peer, echo, "late"); !errors.Is(err, context.Canceled) || !fault.Later.Has(err) {
			t.Errorf("a call that was given up returned %v", err)
		}
	}
	for range 2 {
		giveUp(func() { <-arrived })
	}
	for range 5 { // these wait for a connection, and are never sent
		giveUp(func() { time.Sleep(10 * time.Millisecond) })
	}
	close(answer)
	if got, err := transport.Do(t.Context(), client, peer, echo, "next"); got != "next" || err != nil {
		t.Errorf("the next call got %q, %v", got, err)
	}
	mu.Lock()
	defer mu.Unlock()
	if len(conns) != 2 || calls != 3 {
		t.Errorf("the peer got %d calls on %d connections, not 3 on 2", calls, len(conns))
	}
}

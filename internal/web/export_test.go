package web

import (
	"context"
	"net/http"
	"sync"
	"testing"

	"baton"
)

// OpenAPI is like [Run], without a socket, so that it works in fake time. Its handler takes each request
// as one of a browser that has signed in. The transfers run until ctx ends.
func OpenAPI(ctx context.Context, t *testing.T, client *baton.Client) http.HandlerFunc {
	t.Helper()
	user := &seat{dir: client.Identity().Home, user: client}
	work, err := openTransfers(user)
	if err != nil {
		t.Fatal(err)
	}
	var running sync.WaitGroup
	running.Go(func() { work.run(ctx) })
	t.Cleanup(func() {
		running.Wait()
		work.close()
	})
	s := &server{seat: user, gate: newGate("page", func(string) {}), transfers: work, lists: newListCache()}
	s.gate.sessions[hashed("")] = true
	routes := s.routes()
	return func(w http.ResponseWriter, r *http.Request) {
		r.Host = s.gate.host
		routes.ServeHTTP(w, r.WithContext(ctx))
	}
}

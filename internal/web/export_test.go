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
	all := newNetworks(user, work, func(work *transfers) { running.Go(func() { work.run(ctx) }) })
	t.Cleanup(func() {
		running.Wait()
		all.close()
		work.close()
	})
	g := newGate("page", func(string) {})
	g.sessions[hashed("")] = true
	routes := siteOf(g, all)
	return func(w http.ResponseWriter, r *http.Request) {
		r.Host = g.host
		routes.ServeHTTP(w, r.WithContext(ctx))
	}
}

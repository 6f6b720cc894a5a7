package web

import (
	"cmp"
	"context"
	"net/http"
	"sync"

	"baton"
	"baton/internal/core/fault"
)

// A seat holds the user's client. An empty home has no client until a link is pasted.
type seat struct {
	dir string

	mu   sync.Mutex
	user *baton.Client
}

func (s *seat) client() *baton.Client {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.user
}

// visit makes a guest's home for the network of link, unless there is a home.
func (s *seat) visit(ctx context.Context, link string) error {
	if s.client() != nil {
		return nil
	}
	guest, err := baton.VisitContext(ctx, s.dir, link)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.user = cmp.Or(s.user, guest)
	return err
}

func (s *seat) close() {
	if client := s.client(); client != nil {
		client.Close()
	}
}

// taken refuses requests until there is a client.
func (s *seat) taken(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if s.client() == nil {
			refuse(w, fault.Usage.Errorf("this computer knows no network yet: paste a link first"))
			return
		}
		next.ServeHTTP(w, r)
	})
}

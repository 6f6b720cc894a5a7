package web

import (
	"context"
	"net/http"

	"baton"
)

// history returns the log of the delivery that the path names, or of all deliveries if it names none.
func (s *server) history(r *http.Request) (baton.Log, error) {
	return query(r.Context(), func(ctx context.Context) (baton.Log, error) {
		return s.client().Log(ctx, baton.LogOptions{Delivery: r.PathValue("id")})
	})
}

func (s *server) historyTable(r *http.Request) (download, error) {
	log, err := s.history(r)
	if err != nil {
		return nil, err
	}
	return log.CSV()
}

package web

import (
	"context"
	"net/http"

	"baton"
)

type deputyChange struct {
	Who string `json:"who"`
}

// A deputyResult is the answer to a change of deputies.
type deputyResult struct {
	Added    []baton.Addition `json:"added,omitempty"` // the recipients that a removed deputy had added
	Warnings []string         `json:"warnings,omitempty"`
}

func (r *deputyResult) warn(message string) { r.Warnings = append(r.Warnings, message) }

func (s *server) deputies(r *http.Request) ([]baton.Deputy, error) {
	return query(r.Context(), s.client().Deputies)
}

func (s *server) addDeputy(ctx context.Context, asked deputyChange) (result deputyResult, err error) {
	_, err = observed(ctx, result.warn, func(ctx context.Context) (baton.Deputy, error) { return s.client().AddDeputy(ctx, asked.Who) })
	return result, err
}

func (s *server) removeDeputy(ctx context.Context, asked deputyChange) (result deputyResult, _ error) {
	former, err := observed(ctx, result.warn, func(ctx context.Context) (baton.FormerDeputy, error) { return s.client().RemoveDeputy(ctx, asked.Who) })
	result.Added = former.Added
	return result, err
}

package web

import (
	"context"
	"errors"
	"net/http"
	"time"

	"baton"
)

type deputyChange struct {
	Who string `json:"who"`
}

// A deputyResult is the answer to a change of deputies.
type deputyResult struct {
	Added    []baton.Addition `json:"added,omitempty"` // the recipients that a removed deputy had added
	Begun    []begunEdit      `json:"begun,omitempty"` // if there are any, the change waits for the user's decisions
	Warnings []string         `json:"warnings,omitempty"`
}

// A begunEdit is a [baton.BegunEdit] whose decisions are requests to change its delivery.
type begunEdit struct {
	baton.BegunEdit
	Decisions []decision `json:"decisions"`
}

type decision struct {
	Purpose string `json:"purpose"`
	Change  string `json:"change"`
	Body    edit   `json:"body"`
}

func decisionOf(d baton.Decision) decision {
	body := edit{To: houses{People: d.Who.People, Links: d.Who.Links}, Expires: secondsOf(d.Terms.Expires), Keep: secondsOf(d.Terms.Keep)}
	body.LinkTerms = linkTermsOf(d.Who)
	for _, t := range d.Who.Teams {
		body.To.Teams = append(body.To.Teams, team(t))
	}
	if d.Edit == "expire" {
		return decision{d.Purpose, "terms", body}
	}
	return decision{d.Purpose, d.Edit, body}
}

func secondsOf(period *time.Duration) *seconds {
	if period == nil {
		return nil
	}
	return new(seconds(period.Seconds()))
}

// ended returns r with the edits for which err waits, or else err.
func (r *deputyResult) ended(err error) (deputyResult, error) {
	undecided, is := errors.AsType[*baton.UndecidedError](err)
	if !is {
		return *r, err
	}
	for _, begun := range undecided.Edits {
		shown := begunEdit{BegunEdit: begun}
		for _, d := range begun.Decisions {
			shown.Decisions = append(shown.Decisions, decisionOf(d))
		}
		r.Begun = append(r.Begun, shown)
	}
	return *r, nil
}

func (r *deputyResult) warn(message string) { r.Warnings = append(r.Warnings, message) }

func (s *server) deputies(r *http.Request) ([]baton.Deputy, error) {
	return query(r.Context(), s.client().Deputies)
}

func (s *server) addDeputy(ctx context.Context, asked deputyChange) (result deputyResult, err error) {
	_, err = observed(ctx, result.warn, func(ctx context.Context) (baton.Deputy, error) { return s.client().AddDeputy(ctx, asked.Who) })
	return result.ended(err)
}

func (s *server) removeDeputy(ctx context.Context, asked deputyChange) (result deputyResult, _ error) {
	former, err := observed(ctx, result.warn, func(ctx context.Context) (baton.FormerDeputy, error) { return s.client().RemoveDeputy(ctx, asked.Who) })
	result.Added = former.Added
	return result.ended(err)
}

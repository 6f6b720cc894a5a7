package web

import (
	"cmp"
	"context"
	"net/http"
	"strconv"
	"strings"

	"baton"
	"baton/internal/cli/units"
	"baton/internal/core/fault"
)

type requestForm struct {
	Name    string  `json:"name"`
	Max     string  `json:"max"`
	Expires seconds `json:"expires"`
}

func (s *server) requests(r *http.Request) ([]baton.Request, error) {
	return query(r.Context(), s.client().Requests)
}

type madeRequest struct {
	Request  baton.Request `json:"request"`
	Warnings []string      `json:"warnings"`
}

func (s *server) makeRequest(ctx context.Context, f requestForm) (made madeRequest, err error) {
	var size units.Size
	if bare, err := strconv.ParseFloat(strings.TrimSpace(f.Max), 64); err == nil {
		return made, fault.Usage.Errorf("the size needs a unit, such as %gGB or %gTB", bare, bare)
	} else if err := size.Set(strings.TrimSpace(f.Max)); err != nil {
		return made, fault.Usage.Errorf("the size: %w", err)
	}
	made.Request, err = observed(ctx, func(message string) { made.Warnings = append(made.Warnings, message) }, func(ctx context.Context) (baton.Request, error) {
		return s.client().Request(ctx, baton.RequestOptions{Name: strings.TrimSpace(f.Name), MaxBytes: int64(size), Expires: f.Expires.duration()})
	})
	return made, err
}

// revokeRequest revokes an upload link, and returns the warnings.
func (s *server) revokeRequest(ctx context.Context, f requestForm) (warnings []string, _ error) {
	_, err := observed(ctx, func(message string) { warnings = append(warnings, message) }, func(ctx context.Context) (baton.Request, error) {
		return s.client().RevokeRequest(ctx, f.Name)
	})
	return warnings, err
}

type uploadForm struct {
	form
	contents
	Link  string `json:"link"`
	Title string `json:"title"`
	Note  string `json:"note"`
}

// sendByLink queues a send by an upload link. It first makes this home the link's owner, so that the link in the list
// of transfers is no longer a secret.
func (s *server) sendByLink(ctx context.Context, f uploadForm) (transferView, error) {
	j, err := f.job()
	if err != nil {
		return transferView{}, err
	} else if j.Limit, err = parseLimit(f.Limit); err != nil {
		return transferView{}, err
	}
	j.Send.Title, j.Send.Note, j.Send.Request = f.Title, f.Note, f.Link
	link, err := observed(ctx, nil, func(ctx context.Context) (baton.Request, error) {
		if err := s.client().UseRequest(ctx, j.sendOptions()); err != nil {
			return baton.Request{}, err
		}
		return s.client().LookAtRequest(ctx, f.Link)
	})
	if err != nil {
		return transferView{}, err
	}
	j.Send.Copies = link.Copies
	return s.transfers.add(j, transferView{
		Sending: true, ByLink: true, Heading: j.label().Heading(), Place: j.place(),
		To: []string{cmp.Or(link.ToMember, link.To.Short()+"…")}, Named: 1 + len(link.Team),
	}, 0)
}

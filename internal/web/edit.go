package web

import (
	"context"
	"net/http"
	"slices"
	"time"

	"baton"
	"baton/internal/core/fault"
)

type edit struct {
	To        houses        `json:"to"`
	Expires   *seconds      `json:"expires"` // from now; nil leaves the expiry unchanged
	Keep      *seconds      `json:"keep"`
	Holders   baton.Holders `json:"holders"`
	With      []string      `json:"with"` // other versions that are widened too
	LinkTerms linkTerms     `json:"link_terms"`
}

// An edited is a delivery after a change, with warnings about what the change could not do.
type edited struct {
	card
	Warnings []string `json:"warnings"`
}

func (s *server) edit(ctx context.Context, id baton.DeliveryID, r *http.Request) (result edited, _ error) {
	asked, err := body[edit](r)
	if err != nil {
		return result, err
	}
	warn := func(message string) { result.Warnings = append(result.Warnings, inPageWords(message)) }
	status, err := observed(ctx, warn, func(ctx context.Context) (baton.Status, error) {
		return asked.apply(ctx, s.client(), id.String(), r.PathValue("change"))
	})
	s.transfers.settle(status)
	result.card = s.cardOf(status)
	return result, err
}

func (e edit) apply(ctx context.Context, client *baton.Client, id, change string) (baton.Status, error) {
	switch change {
	case "cancel":
		return client.Cancel(ctx, id)
	case "terms":
		if e.Expires == nil && e.Keep == nil {
			return client.Status(ctx, id)
		}
		return client.SetTerms(ctx, id, baton.Terms{Expires: e.Expires.optional(), Keep: e.Keep.optional()})
	case "add":
		status, _, err := client.Add(ctx, id, e.LinkTerms.on(e.To))
		return status, err
	case "revoke":
		return client.Revoke(ctx, id, e.To.who())
	case "widen":
		return client.WidenTogether(ctx, id, e.With, e.Holders)
	}
	return baton.Status{}, fault.NotFound.Errorf("there is no such change")
}

func (s *seconds) optional() *time.Duration {
	if s == nil {
		return nil
	}
	return new(s.duration())
}

// linkTerms returns those of a house's last link.
func (s *server) linkTerms(ctx context.Context, id baton.DeliveryID, r *http.Request) (linkTerms, error) {
	last, err := s.client().LastLink(ctx, id.String(), r.URL.Query().Get("name"))
	return linkTermsOf(last), err
}

// links returns a delivery's valid links, or only those that the request's body names. It issues no new link.
func (s *server) links(ctx context.Context, id baton.DeliveryID, r *http.Request) ([]baton.Link, error) {
	asked, err := body[houses](r)
	if err != nil {
		return nil, err
	}
	links, err := s.client().Links(ctx, id.String())
	return slices.DeleteFunc(append([]baton.Link{}, links...), func(link baton.Link) bool {
		return asked.Links != nil && !slices.ContainsFunc(asked.Links, func(name string) bool { return fold(name) == fold(link.Name) })
	}), err
}

package web

import (
	"context"
	"net/http"
	"time"

	"baton"
	"baton/internal/core/fault"
)

type edit struct {
	To      houses        `json:"to"`
	Expires *seconds      `json:"expires"` // from now; nil leaves it
	Date    time.Time     `json:"date"`    // in place of Expires
	Keep    *seconds      `json:"keep"`
	Holders baton.Holders `json:"holders"`
}

// An edited is a delivery after a change, with what the change could not do.
type edited struct {
	card
	Warnings []string `json:"warnings"`
}

func (s *server) edit(ctx context.Context, id baton.DeliveryID, r *http.Request) (result edited, _ error) {
	asked, err := body[edit](r)
	if err != nil {
		return result, err
	}
	warn := func(message string) { result.Warnings = append(result.Warnings, message) }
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
		if e.Expires == nil && e.Keep == nil && e.Date.IsZero() {
			return client.Status(ctx, id)
		}
		return client.SetTerms(ctx, id, baton.Terms{Expires: e.Expires.optional(), ExpiresAt: e.Date, Keep: e.Keep.optional()})
	case "add":
		status, _, err := client.Add(ctx, id, e.To.who())
		return status, err
	case "revoke":
		return client.Revoke(ctx, id, e.To.who())
	case "widen":
		return client.Widen(ctx, id, e.Holders)
	}
	return baton.Status{}, fault.NotFound.Errorf("there is no such change")
}

func (s *seconds) optional() *time.Duration {
	if s == nil {
		return nil
	}
	return new(s.duration())
}

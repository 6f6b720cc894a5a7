package web

import (
	"context"
	"net/http"
	"slices"
	"time"

	"baton/internal/cli/units"
	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/placement"
	"baton/internal/mech/label"
	"baton/internal/role/account"
	"baton/internal/role/report"
)

// shownRecipients is how many of a delivery's recipients a list names.
const shownRecipients = 3

// A card is a delivery as the page shows it.
type card struct {
	account.Status
	label.Label
	Signed int `json:"signed"`
	Named  int `json:"named"`
}

func (s *server) cardOf(status account.Status) card {
	signed, named := status.Signed()
	return card{Status: status, Label: label.Of(s.home, status.Delivery), Signed: signed, Named: named}
}

// deliveries lists all that concern the user, newest first.
func (s *server) deliveries(r *http.Request) ([]card, error) {
	all, err := query(r.Context(), s, func(ctx context.Context, user *account.Account) ([]account.Status, error) {
		return user.Deliveries(ctx)
	})
	cards := make([]card, 0, len(all))
	for _, status := range slices.Backward(all) {
		c := s.cardOf(status)
		c.Recipients, c.Note = c.Recipients[:min(len(c.Recipients), shownRecipients)], ""
		cards = append(cards, c)
	}
	return cards, err
}

func (s *server) delivery(ctx context.Context, user *account.Account, id delivery.ID, _ *http.Request) (card, error) {
	status, err := user.Status(ctx, id, "")
	return s.cardOf(status), err
}

type picture struct {
	account.Custody
	ByLot []int `json:"by_lot"`
}

func custody(ctx context.Context, user *account.Account, id delivery.ID, _ *http.Request) (picture, error) {
	held, err := user.Custody(ctx, id)
	return picture{held, held.ByLot}, err
}

func verdict(ctx context.Context, user *account.Account, id delivery.ID, _ *http.Request) (placement.Verdict, error) {
	status, err := user.Status(ctx, id, "")
	if err != nil {
		return "", err
	}
	return user.Judged(ctx, status).Custody, nil
}

func evidence(ctx context.Context, user *account.Account, id delivery.ID, r *http.Request) (download, error) {
	made, err := report.Read(ctx, user, id)
	if err != nil {
		return nil, err
	}
	switch r.PathValue("kind") {
	case "proof":
		return made.Proof(), nil
	case "html":
		return made.HTML()
	case "csv":
		return made.CSV()
	}
	return nil, fault.NotFound.Errorf("there is no such evidence")
}

type edit struct {
	To      []string `json:"to"`
	Expires string   `json:"expires"` // from now
}

// edit changes a delivery, and returns it as it then stands.
func (s *server) edit(ctx context.Context, user *account.Account, id delivery.ID, r *http.Request) (card, error) {
	asked, err := body[edit](r)
	if err != nil {
		return card{}, err
	}
	if err := asked.apply(ctx, user, id, r.PathValue("change")); err != nil {
		return card{}, err
	}
	return s.delivery(ctx, user, id, r)
}

func (e edit) apply(ctx context.Context, user *account.Account, id delivery.ID, change string) error {
	switch change {
	case "cancel":
		return user.Editor().Cancel(ctx, id)
	case "expire":
		return e.expire(ctx, user, id)
	case "add":
		_, err := user.Add(ctx, id, account.Who{To: e.To})
		return err
	case "revoke":
		return user.Revoke(ctx, id, account.Who{To: e.To})
	}
	return fault.NotFound.Errorf("there is no such change")
}

func (e edit) expire(ctx context.Context, user *account.Account, id delivery.ID) error {
	var left units.Duration
	if err := left.Set(e.Expires); err != nil {
		return fault.Usage.Wrap(err)
	}
	return user.Editor().SetTerms(ctx, id, (*time.Duration)(&left), nil)
}

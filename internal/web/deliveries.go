package web

import (
	"context"
	"net/http"
	"slices"
	"time"

	"baton"
	"baton/internal/cli/units"
	"baton/internal/core/fault"
)

// shownRecipients is how many of a delivery's recipients a list names.
const shownRecipients = 3

// A card is a delivery as the page shows it.
type card struct {
	baton.Status
	baton.Label
	Signed int `json:"signed"`
	Named  int `json:"named"`
}

func (s *server) cardOf(status baton.Status) card {
	signed, named := status.Signed()
	return card{Status: status, Label: s.client.Label(status.Delivery), Signed: signed, Named: named}
}

// deliveries lists all that concern the user, newest first.
func (s *server) deliveries(r *http.Request) ([]card, error) {
	all, err := query(r.Context(), s.client.Deliveries)
	cards := make([]card, 0, len(all))
	for _, status := range slices.Backward(all) {
		c := s.cardOf(status)
		c.Recipients, c.Note = c.Recipients[:min(len(c.Recipients), shownRecipients)], ""
		cards = append(cards, c)
	}
	return cards, err
}

func (s *server) delivery(ctx context.Context, id baton.DeliveryID, _ *http.Request) (card, error) {
	status, err := s.client.Status(ctx, id.String())
	return s.cardOf(status), err
}

type picture struct {
	baton.Custody
	ByLot []int `json:"by_lot"`
}

func (s *server) custody(ctx context.Context, id baton.DeliveryID, _ *http.Request) (picture, error) {
	held, err := s.client.Custody(ctx, id.String())
	return picture{held, held.ByLot}, err
}

func (s *server) verdict(ctx context.Context, id baton.DeliveryID, _ *http.Request) (baton.Verdict, error) {
	status, err := s.client.Status(ctx, id.String())
	if err != nil {
		return "", err
	}
	return s.client.Judge(ctx, status)[0].Custody, nil
}

func (s *server) evidence(ctx context.Context, id baton.DeliveryID, r *http.Request) (download, error) {
	proof, err := s.client.Prove(ctx, id.String(), false)
	if err != nil {
		return nil, err
	}
	made, err := proof.Report(s.client)
	if err != nil {
		return nil, err
	}
	switch r.PathValue("kind") {
	case "proof":
		return proof.Bytes(), nil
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
func (s *server) edit(ctx context.Context, id baton.DeliveryID, r *http.Request) (card, error) {
	asked, err := body[edit](r)
	if err != nil {
		return card{}, err
	}
	status, err := asked.apply(ctx, s.client, id.String(), r.PathValue("change"))
	return s.cardOf(status), err
}

func (e edit) apply(ctx context.Context, client *baton.Client, id, change string) (baton.Status, error) {
	switch change {
	case "cancel":
		return client.Cancel(ctx, id)
	case "expire":
		var left units.Duration
		if err := left.Set(e.Expires); err != nil {
			return baton.Status{}, fault.Usage.Wrap(err)
		}
		return client.SetTerms(ctx, id, baton.Terms{Expires: (*time.Duration)(&left)})
	case "add":
		status, _, err := client.Add(ctx, id, baton.Who{People: e.To})
		return status, err
	case "revoke":
		return client.Revoke(ctx, id, baton.Who{People: e.To})
	}
	return baton.Status{}, fault.NotFound.Errorf("there is no such change")
}

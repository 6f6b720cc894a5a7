package web

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"baton"
	"baton/internal/core/fault"
)

// A card is a delivery as the page shows it.
type card struct {
	baton.Status
	baton.Label
	Signed   int       `json:"signed"`
	Named    int       `json:"named"`
	Deadline time.Time `json:"deadline,omitzero"`
}

func (s *server) cardOf(status baton.Status) card {
	signed, named := status.Signed()
	label := cmp.Or(s.client().Label(status.Delivery), s.transfers.uploadLabel(status.Delivery))
	return card{Status: status, Label: label, Signed: signed, Named: named, Deadline: status.Deadline()}
}

// A line is a card in a list, with only the names of its recipients.
type line struct {
	card
	To       []string `json:"to"`   // those that are not revoked
	Also     []string `json:"also"` // other names that a search should find
	Unsigned []string `json:"unsigned"`
}

func lineOf(c card) line {
	l := line{card: c}
	called := func(to baton.Recipient) string { return cmp.Or(to.Name, to.Member, to.ID.Short()+"…") }
	for _, to := range c.Unsigned() {
		l.Unsigned = append(l.Unsigned, called(to))
	}
	for _, to := range c.Recipients {
		name := called(to)
		if to.Standing == baton.Revoked {
			l.Also = append(l.Also, name)
		} else {
			l.To = append(l.To, name)
		}
		for _, person := range append(slices.Clone(to.Team), to) {
			l.Also = append(l.Also, slices.DeleteFunc([]string{person.Name, person.Member}, func(other string) bool { return other == "" || other == name })...)
		}
	}
	l.Recipients, l.Note = nil, ""
	return l
}

// deliveries lists all that concern the user, newest first.
func (s *server) deliveries(r *http.Request) ([]line, error) {
	all, err := query(r.Context(), s.client().Deliveries)
	s.transfers.settle(all...)
	lines := make([]line, 0, len(all))
	for _, status := range slices.Backward(all) {
		lines = append(lines, lineOf(s.cardOf(status)))
	}
	return lines, err
}

func (s *server) delivery(ctx context.Context, id baton.DeliveryID, _ *http.Request) (card, error) {
	status, err := s.client().Status(ctx, id.String())
	s.transfers.settle(status)
	return s.cardOf(status), err
}

type picture struct {
	baton.Custody
	ByLot []int `json:"by_lot"`
}

func (s *server) custody(ctx context.Context, id baton.DeliveryID, _ *http.Request) (picture, error) {
	held, err := s.client().Custody(ctx, id.String())
	return picture{held, held.ByLot}, err
}

func (s *server) verdict(ctx context.Context, id baton.DeliveryID, _ *http.Request) (baton.Verdict, error) {
	status, err := s.client().Status(ctx, id.String())
	if err != nil {
		return "", err
	}
	status = s.client().Judge(ctx, status)[0]
	s.transfers.settle(status)
	return status.Custody, nil
}

func (s *server) evidence(ctx context.Context, id baton.DeliveryID, r *http.Request) (download, error) {
	proof, err := s.client().ProveFor(ctx, id.String(), r.URL.Query().Get("for"), r.PathValue("kind") == "files.proof")
	if err != nil {
		return nil, err
	}
	made, err := proof.Report(s.client())
	if err != nil {
		return nil, err
	}
	switch r.PathValue("kind") {
	case "proof", "files.proof":
		return proof.Bytes(), nil
	case "html":
		return made.HTML()
	case "csv":
		return made.CSV()
	}
	return nil, fault.NotFound.Errorf("there is no such evidence")
}

func (s *server) regions(r *http.Request) (map[string]int, error) {
	return query(r.Context(), s.client().Regions)
}

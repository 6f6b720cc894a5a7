package web

import (
	"cmp"
	"context"
	"net/http"
	"slices"

	"baton"
	"baton/internal/core/fault"
)

// A card is a delivery as the page shows it.
type card struct {
	baton.Status
	baton.Label
	Signed      int  `json:"signed"`
	Named       int  `json:"named"`
	SizeUnknown bool `json:"size_unknown,omitempty"`
	// TeamSigned says that a member of the user's own team has signed.
	TeamSigned bool `json:"team_signed,omitempty"`
	// MyPercent is set if the record shows a download of the user's that may still run, wherever that is.
	MyPercent *int `json:"my_percent,omitempty"`
	// EarlierIn is where the user has received an earlier version. Only a single delivery's card has it.
	EarlierIn *place `json:"earlier_in,omitempty"`
}

func (s *server) cardOf(status baton.Status) card {
	signed, named := status.Signed()
	label := cmp.Or(s.client().Label(status.Delivery), s.transfers.uploadLabel(status.Delivery))
	teamSigned := status.Partial && slices.ContainsFunc(status.Recipients, func(r baton.Recipient) bool { return r.Team != nil && r.Standing == baton.Complete })
	return card{Status: status, Label: label, Signed: signed, Named: named, SizeUnknown: !status.HasSize(), TeamSigned: teamSigned, MyPercent: percentOf(s.client().Identity().ID, status.Recipients)}
}

// percentOf returns how far a user's download has come, or nil unless it is unfinished and has lately advanced.
func percentOf(user baton.ID, lines []baton.Recipient) *int {
	for _, r := range lines {
		if r.Team != nil {
			if percent := percentOf(user, r.Team); percent != nil {
				return percent
			}
		} else if (r.ID == user || r.Owner == user) && r.Standing == baton.Receiving && !r.Stalled && !r.HasPart {
			return &r.Percent
		}
	}
	return nil
}

// A line is a card in a list, with only the names of its recipients.
type line struct {
	card
	To   []string `json:"to"`   // the recipients that are not revoked
	Also []string `json:"also"` // other names that a search should find
	// Unsigned names the first few recipients whose receipt is missing.
	Unsigned string `json:"unsigned,omitempty"`
}

func lineOf(c card) line {
	l := line{card: c, Unsigned: baton.Names(c.Unsigned())}
	for _, to := range c.Recipients {
		name := cmp.Or(to.Name, to.Member, to.ID.Short()+"…")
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

// deliveries lists all deliveries that concern the user, newest first.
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
	shown := s.cardOf(status)
	shown.EarlierIn = s.earlierPlace(status)
	return shown, err
}

type picture struct {
	baton.Custody
	ByLot []int `json:"by_lot"`
}

func (s *server) custody(ctx context.Context, id baton.DeliveryID, _ *http.Request) (picture, error) {
	held, err := s.client().Custody(ctx, id.String())
	return picture{held, held.ByLot}, err
}

type judgement struct {
	Delivery baton.DeliveryID `json:"delivery"`
	Custody  baton.Verdict    `json:"custody"`
	Checked  baton.Checked    `json:"checked,omitzero"`
}

func (s *server) verdict(ctx context.Context, id baton.DeliveryID, _ *http.Request) (judgement, error) {
	status, err := s.client().Status(ctx, id.String())
	if err != nil {
		return judgement{}, err
	}
	status = s.client().Judge(ctx, status)[0]
	s.transfers.settle(status)
	return judgement{id, status.Custody, status.Checked}, nil
}

func (s *server) evidence(ctx context.Context, id baton.DeliveryID, r *http.Request) (download, error) {
	proof, err := s.client().Prove(ctx, id.String(), r.PathValue("kind") == "files.proof")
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

package account

import (
	"context"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/role/recipient"
)

// Custody is what a delivery's holders said just now.
type Custody struct {
	Delivery  delivery.ID `json:"delivery"`
	Lots      int         `json:"lots"`
	Copies    int         `json:"copies"` // that the sender asked for
	MinCopies int         `json:"min_copies"`
	ShortLots int         `json:"short_lots"` // with fewer than Copies
	Holders   []Holder    `json:"holders"`
	ByLot     []int       `json:"-"` // each lot's copies
}

// A Holder is a relay that has signed for lots.
type Holder struct {
	ID        identity.ID `json:"id"`
	Lots      int         `json:"lots"`
	Addr      string      `json:"addr"`
	Volunteer string      `json:"volunteer"`
	Region    string      `json:"region"`
	Draining  bool        `json:"draining"`
}

// Custody asks a delivery's holders what they hold. Short copies are no error.
func (a *Account) Custody(ctx context.Context, id delivery.ID) (Custody, error) {
	report, err := recipient.Custody(ctx, a.Receiving(id))
	if err != nil {
		return Custody{}, err
	}
	c := Custody{Delivery: id, Lots: report.Lots, Copies: report.Wanted, MinCopies: report.MinCopies, Holders: []Holder{}, ByLot: report.Copies}
	for _, copies := range report.Copies {
		if copies < report.Wanted {
			c.ShortLots++
		}
	}
	for _, h := range report.Holders {
		c.Holders = append(c.Holders, Holder{h.ID, h.Lots, h.Addr, h.Volunteer, h.Region, h.Draining})
	}
	return c, nil
}

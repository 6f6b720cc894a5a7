package baton

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/core/printable"
	"baton/internal/system/progress"
)

// Called returns the user's name for r, or else the name in its invite, or else the start of its id. It is safe to print.
func (r Recipient) Called() string { return printable.Text(cmp.Or(r.Name, r.Member, r.ID.Short())) }

// Names returns the names of the first few recipients, followed by how many more there are.
func Names(recipients []Recipient) string { return firstFew(each(recipients, Recipient.Called)) }

func firstFew(names []string) string {
	const most = 3
	if len(names) > most {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:most], ", "), len(names)-most)
	}
	return strings.Join(names, ", ")
}

// ReadLabels fetches missing labels from the relays, for [Client.Label] to return. It reads only deliveries that
// come from a contact and that [Client.Judge] has found whole. It waits 3 s at most, and collects no key.
func (c *Client) ReadLabels(ctx context.Context, statuses ...Status) {
	const timeout, atOnce = 3 * time.Second, 4
	ctx, cancel := context.WithTimeout(progress.With(ctx, progress.New(func(string) {})), timeout)
	defer cancel()
	var reads errgroup.Group
	reads.SetLimit(atOnce)
	for _, s := range slices.Backward(statuses) {
		wanted := (s.AsDeputy || s.Mine != "") && s.FromName != "" && (s.Custody == Safe || s.Custody == Short)
		if wanted && ctx.Err() == nil && c.Label(s.Delivery) == (Label{}) {
			reads.Go(func() error {
				_, _, err := c.Files(ctx, s.Delivery.String())
				return err
			})
		}
	}
	_ = reads.Wait() // a delivery without a label is shown by its id
}

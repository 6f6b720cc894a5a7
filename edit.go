package baton

import (
	"context"
	"strings"
	"time"

	"baton/internal/core/fault"
	"baton/internal/core/roster"
	"baton/internal/role/account"
)

// LeastToEnd characters of an id make it unlikely that a slip names another delivery.
const LeastToEnd = 8

// Add names more recipients, or revoked ones again, with no new upload. It returns the record
// as it then stands, and who's links: a good one again, and a new one for one that is revoked or has lapsed.
// A new link has only the terms in who.
func (c *Client) Add(ctx context.Context, delivery string, who Who) (status Status, links []Link, err error) {
	status, err = c.edit(ctx, "add", delivery, func(user *account.Account, id deliveryID) error {
		issued, err := user.Add(ctx, id, who.internal())
		links = c.linksOf(id, issued)
		return err
	})
	return status, links, err
}

// Revoke takes recipients off a delivery. The name of one of its links or teams will do among
// who's people. It can't take back a key that has been collected, and warns of that.
func (c *Client) Revoke(ctx context.Context, delivery string, who Who) (Status, error) {
	return c.edit(ctx, "revoke", delivery, func(user *account.Account, id deliveryID) error { return user.Revoke(ctx, id, who.internal()) })
}

// Terms say when a delivery's data is deleted. Nil leaves one as it is.
type Terms struct {
	Expires *time.Duration // from now; 0 is never
	Keep    *time.Duration // from the last receipt
}

// SetTerms changes how long the relays hold a delivery.
func (c *Client) SetTerms(ctx context.Context, delivery string, t Terms) (Status, error) {
	return c.edit(ctx, "expire", delivery, func(user *account.Account, id deliveryID) error {
		return user.Editor().SetTerms(ctx, id, t.Expires, t.Keep)
	})
}

// Widen adds to the lists that a delivery's [Holders] have, for good.
func (c *Client) Widen(ctx context.Context, delivery string, more Holders) (Status, error) {
	return c.edit(ctx, "widen", delivery, func(user *account.Account, id deliveryID) error {
		return user.Editor().Widen(ctx, id, roster.Filter(more))
	})
}

// Cancel ends a delivery, and the relays delete it. One that is delivered stays so.
// The user must have sent it, or have made the upload link by which it came.
func (c *Client) Cancel(ctx context.Context, delivery string) (Status, error) {
	return c.edit(ctx, "cancel", delivery, func(user *account.Account, id deliveryID) error { return user.Editor().Cancel(ctx, id) })
}

// edit makes a change. None can be undone: an add hands out the key.
func (c *Client) edit(ctx context.Context, verb, delivery string, change func(*account.Account, deliveryID) error) (Status, error) {
	if len(strings.TrimSpace(delivery)) < LeastToEnd {
		return Status{}, public(fault.WithHint(
			fault.Usage.Errorf("%s can't be undone, so it needs at least %d characters of the delivery's id", verb, LeastToEnd),
			"`baton sent` lists your deliveries"))
	}
	return on(ctx, c, delivery, func(user *account.Account, id deliveryID) (Status, error) {
		if err := change(user, id); err != nil {
			return Status{}, err
		}
		s, err := user.Status(ctx, id, "")
		return statusOf(s), err
	})
}

package baton

import (
	"context"
	"strings"
	"time"

	"baton/internal/core/fault"
	"baton/internal/core/roster"
	"baton/internal/role/account"
)

// LeastToEnd is the shortest prefix of a delivery's id that is accepted for a change that can't be undone. At that
// length, a typo is unlikely to name another delivery.
const LeastToEnd = 8

// Add adds recipients to a delivery, or restores revoked ones, with no new upload. It returns the new status, and
// a link for each name in who.Links: the existing link if it is still valid, and otherwise a new one. A new link
// takes its expiry and passphrase only from who, even if it replaces a revoked or lapsed link. A group or a
// list restores nobody.
func (c *Client) Add(ctx context.Context, delivery string, who Who) (status Status, links Links, err error) {
	status, err = c.edit(ctx, "add", delivery, func(user *account.Account, id deliveryID) error {
		issued, err := user.Add(ctx, id, who.internal())
		links = c.linksOf(id, issued)
		return err
	})
	return status, links, err
}

// Revoke removes recipients from a delivery. who.People may also hold the names of the delivery's links and teams.
// Revoke can't take back a key that a recipient has already collected, and warns in that case. It also covers the
// package's versions whose sends have not ended, and warns of any other version that is still for these recipients.
func (c *Client) Revoke(ctx context.Context, delivery string, who Who) (Status, error) {
	return c.edit(ctx, "revoke", delivery, func(user *account.Account, id deliveryID) error { return user.Revoke(ctx, id, who.internal()) })
}

// Terms say when a delivery's data is deleted. A nil field leaves that setting unchanged.
type Terms struct {
	Expires *time.Duration // from now; 0 is never
	Keep    *time.Duration // from the last receipt, add or revocation
}

// SetTerms changes how long the relays hold a delivery.
func (c *Client) SetTerms(ctx context.Context, delivery string, t Terms) (Status, error) {
	return c.edit(ctx, "expire", delivery, func(user *account.Account, id deliveryID) error {
		return user.Editor().SetTerms(ctx, id, t.Expires, t.Keep)
	})
}

// Widen adds regions or volunteers to the lists in a delivery's [Holders], also for the data that it borrows. It
// can't be undone. It fails with [ErrUsage] if a live version that shares the data allows less: see
// [Client.WidenTogether].
func (c *Client) Widen(ctx context.Context, delivery string, more Holders) (Status, error) {
	return c.WidenTogether(ctx, delivery, nil, more)
}

// WidenTogether is [Client.Widen] for a delivery and for others, such as the versions that share its data. It
// returns the status of the first.
func (c *Client) WidenTogether(ctx context.Context, delivery string, others []string, more Holders) (Status, error) {
	return c.edit(ctx, "widen", delivery, func(user *account.Account, id deliveryID) error {
		ids := []deliveryID{id}
		for _, other := range others {
			if err := checkLongEnough("widen", other); err != nil {
				return err
			}
			id, err := user.Find(ctx, other)
			if err != nil {
				return err
			}
			ids = append(ids, id)
		}
		return user.Editor().Widen(ctx, ids, roster.Filter(more))
	})
}

// Cancel ends a delivery, and the relays delete its data once no later version borrows it. If its state is
// [Delivered], that state stays. The user must be the sender, a deputy, or the maker of the delivery's upload link.
func (c *Client) Cancel(ctx context.Context, delivery string) (Status, error) {
	return c.edit(ctx, "cancel", delivery, func(user *account.Account, id deliveryID) error { return user.Editor().Cancel(ctx, id) })
}

// edit applies a change to a delivery. No change can be undone, since even adding a recipient hands out the key.
func (c *Client) edit(ctx context.Context, verb, delivery string, change func(*account.Account, deliveryID) error) (Status, error) {
	if err := checkLongEnough(verb, delivery); err != nil {
		return Status{}, public(err)
	}
	return on(ctx, c, delivery, func(user *account.Account, id deliveryID) (Status, error) {
		s, err := user.Edited(ctx, id, change(user, id))
		return statusOf(s), err
	})
}

func checkLongEnough(verb, delivery string) error {
	if len(strings.TrimSpace(delivery)) >= LeastToEnd {
		return nil
	}
	return fault.WithHint(
		fault.Usage.Errorf("%s can't be undone, so it needs at least %d characters of the delivery's id", verb, LeastToEnd),
		"`baton sent` lists your deliveries")
}

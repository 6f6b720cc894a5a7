package baton

import (
	"context"
	"slices"

	"baton/internal/home/label"
	"baton/internal/role/account"
)

// Status returns a delivery's record. It asks no relay: see [Client.Judge].
func (c *Client) Status(ctx context.Context, delivery string) (Status, error) {
	return c.StatusAt(ctx, delivery, "")
}

// StatusAt is [Client.Status] as the record node at addr returns it.
func (c *Client) StatusAt(ctx context.Context, delivery, addr string) (Status, error) {
	return on(ctx, c, delivery, func(user *account.Account, id DeliveryID) (Status, error) {
		user.Progress.Phase("reading the record", 0)
		return user.FoundStatus(ctx, id, addr)
	})
}

// Deliveries returns all that the user sent or is named in, oldest first.
func (c *Client) Deliveries(ctx context.Context) ([]Status, error) {
	return call(ctx, c.query, func(user *account.Account) ([]Status, error) { return user.Deliveries(ctx) })
}

// Inbox returns the deliveries that name the user, oldest first.
func (c *Client) Inbox(ctx context.Context) ([]Status, error) {
	return call(ctx, c.query, func(user *account.Account) ([]Status, error) { return user.Inbox(ctx) })
}

// Sent returns the deliveries that the user sent, oldest first.
func (c *Client) Sent(ctx context.Context) ([]Status, error) {
	return call(ctx, c.query, func(user *account.Account) ([]Status, error) { return user.Sent(ctx) })
}

// IDs returns those of [Client.Deliveries] without reading their records. It does not wait out trouble.
func (c *Client) IDs(ctx context.Context) ([]DeliveryID, error) {
	return call(ctx, c.query, func(user *account.Account) ([]DeliveryID, error) { return user.Records.List(ctx) })
}

// Judge returns statuses with Custody set in those that the relays are meant to hold. It asks
// their keepers, who may be a minute or two behind, for 9 s and the time that their answers take. What is left is [Unknown].
func (c *Client) Judge(ctx context.Context, statuses ...Status) []Status {
	statuses = slices.Clone(statuses)
	_, _ = call(ctx, c.query, func(user *account.Account) (none struct{}, _ error) { // a client that is locked has no statuses
		user.Judge(ctx, statuses)
		return none, nil
	})
	return statuses
}

// Custody asks all of a delivery's holders what they hold. Short copies are no error.
func (c *Client) Custody(ctx context.Context, delivery string) (Custody, error) {
	return onPackage(ctx, c, delivery, func(user *account.Account, id DeliveryID) (Custody, error) { return user.Custody(ctx, id) })
}

// Label returns the label of a delivery that this home has sent, or listed with [Client.Files].
// For any other it is empty.
func (c *Client) Label(id DeliveryID) Label { return label.Of(c.home, id) }

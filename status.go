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
		s, err := user.FoundStatus(ctx, id, addr)
		return statusOf(s), err
	})
}

// Deliveries returns all that the user sent or is named in, oldest first.
func (c *Client) Deliveries(ctx context.Context) ([]Status, error) {
	return c.everywhere(ctx, (*account.Account).Deliveries)
}

// Inbox returns the deliveries that name the user, oldest first.
func (c *Client) Inbox(ctx context.Context) ([]Status, error) {
	return c.everywhere(ctx, (*account.Account).Inbox)
}

// Sent returns the deliveries that the user sent, oldest first.
func (c *Client) Sent(ctx context.Context) ([]Status, error) {
	sent, err := call(ctx, c.query, func(user *account.Account) ([]account.Status, error) { return user.Sent(ctx) })
	return each(sent, statusOf), err
}

// Unsigned is [Client.Sent] with only the recipients who have not signed, and only the deliveries that have any.
func (c *Client) Unsigned(ctx context.Context) ([]Status, error) {
	sent, err := c.Sent(ctx)
	for i, s := range sent {
		sent[i].Recipients = s.Unsigned()
	}
	return slices.DeleteFunc(sent, func(s Status) bool { return len(s.Recipients) == 0 }), err
}

// IDs returns those of [Client.Deliveries] without reading their records. It does not wait out trouble.
func (c *Client) IDs(ctx context.Context) ([]DeliveryID, error) {
	return call(ctx, c.query, func(user *account.Account) ([]DeliveryID, error) { return user.Records.List(ctx) })
}

// Judge returns statuses with Custody set in those that the relays are meant to hold. It asks
// their keepers, who may be a minute or two behind, for 9 s and the time that their answers take. What is left is [Unknown].
func (c *Client) Judge(ctx context.Context, statuses ...Status) []Status {
	judged := each(statuses, Status.internal)
	c.onEach(ctx, judged, func(user *account.Account, own []account.Status) { user.Judge(ctx, own) })
	return each(judged, statusOf)
}

// Custody asks all of a delivery's holders what they hold. Short copies are no error.
func (c *Client) Custody(ctx context.Context, delivery string) (Custody, error) {
	held, err := onPackage(ctx, c, delivery, func(user *account.Account, id DeliveryID) (account.Custody, error) { return user.Custody(ctx, id) })
	return custodyOf(held), err
}

// Label returns the label of a delivery that this home has sent, or listed with [Client.Files].
// For any other it is empty.
func (c *Client) Label(id DeliveryID) Label { return Label(label.Of(c.home, id)) }

// FetchLabels spends up to 3 s on the labels that the home lacks, of what contacts have sent.
// The statuses come from [Client.Judge].
func (c *Client) FetchLabels(ctx context.Context, statuses ...Status) {
	c.onEach(ctx, each(statuses, Status.internal), func(user *account.Account, own []account.Status) { user.FetchLabels(ctx, own) })
}

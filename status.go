package baton

import (
	"context"

	"baton/internal/home/label"
	"baton/internal/home/memo"
	"baton/internal/role/account"
)

// Status returns a delivery's record. It asks no relay: see [Client.Judge].
func (c *Client) Status(ctx context.Context, delivery string) (Status, error) {
	return c.StatusAt(ctx, delivery, "")
}

// StatusAt is [Client.Status] as the record node at addr returns it.
func (c *Client) StatusAt(ctx context.Context, delivery, addr string) (Status, error) {
	return on(ctx, c, delivery, func(user *account.Account, id deliveryID) (Status, error) {
		user.Progress.Phase("reading the record", 0)
		s, err := user.FoundStatus(ctx, id, addr)
		return statusOf(s), err
	})
}

// Deliveries returns all that the user sent or is named in, oldest first.
func (c *Client) Deliveries(ctx context.Context) ([]Status, error) {
	return c.list(ctx, (*account.Account).Deliveries)
}

// Inbox returns the deliveries that name the user, oldest first.
func (c *Client) Inbox(ctx context.Context) ([]Status, error) {
	return c.list(ctx, (*account.Account).Inbox)
}

// Sent returns the deliveries that the user sent or is a deputy for, oldest first.
func (c *Client) Sent(ctx context.Context) ([]Status, error) {
	return c.list(ctx, (*account.Account).Sent)
}

func (c *Client) list(ctx context.Context, read func(*account.Account, context.Context) ([]account.Status, error)) ([]Status, error) {
	statuses, err := call(ctx, c.query, func(user *account.Account) ([]account.Status, error) { return read(user, ctx) })
	return each(statuses, statusOf), err
}

// IDs returns the ids of the deliveries that [Client.Deliveries] lists, without reading their records. It does not
// retry after a temporary failure.
func (c *Client) IDs(ctx context.Context) ([]DeliveryID, error) {
	ids, err := call(ctx, c.query, func(user *account.Account) ([]deliveryID, error) { return user.Records.List(ctx) })
	return each(ids, func(id deliveryID) DeliveryID { return DeliveryID(id) }), err
}

// Judge returns statuses, with Custody set for each delivery that the relays should be holding. It asks a sample
// of the holders, and the keepers for the rest, whose knowledge may be two minutes old. It keeps asking for 9 s in
// all, plus the time that the answers take. Any delivery that it has not judged by then is [Unknown].
// Several statuses are judged from the keepers' summaries where those show no danger, which moves far fewer bytes.
func (c *Client) Judge(ctx context.Context, statuses ...Status) []Status {
	judged := each(statuses, Status.internal)
	_, _ = call(ctx, c.query, func(user *account.Account) (none struct{}, _ error) { // a client that is locked has no statuses
		user.JudgeList(ctx, judged)
		return none, nil
	})
	return each(judged, statusOf)
}

// Custody asks all of a delivery's holders what they hold. Missing copies are reported in the result, and are not an error.
func (c *Client) Custody(ctx context.Context, delivery string) (Custody, error) {
	held, err := onPackage(ctx, c, delivery, func(user *account.Account, id deliveryID) (account.Custody, error) { return user.Custody(ctx, id) })
	return custodyOf(held), err
}

// Label returns the label of a delivery that this home has sent, received, or read with [Client.Files]
// or [Client.ReadLabels]. For any other it is empty.
func (c *Client) Label(id DeliveryID) Label {
	kept := label.Of(c.home, deliveryID(id))
	if kept != (label.Label{}) {
		return Label(kept)
	}
	if list := memo.Files(c.home, deliveryID(id)); list != nil {
		kept = label.New(list.Name, list.Title, list.Note)
		_ = label.Keep(c.home, deliveryID(id), kept) // only a cache, which saves the next call from reading the file list
	}
	return Label(kept)
}

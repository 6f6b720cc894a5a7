package quorum

import (
	"context"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/record"
)

// ProveSlice gives a delivery's sender what [Client.Prove] gives this recipient.
func (c *Client) ProveSlice(ctx context.Context, id delivery.ID, recipient identity.ID) (*record.Record, error) {
	c = c.now()
	reading, err := c.readWhole(ctx, lastRead{checked: record.NewSet(c.net, id)}, newNonce(), recipient)
	if err != nil {
		return nil, err
	}
	if !reading.Union().Readable(recipient) {
		return nil, notFound(id)
	}
	_, r := reading.Answer()
	return r, nil
}

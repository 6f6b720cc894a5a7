package quorum

import (
	"context"

	"baton/internal/core/delivery"
	"baton/internal/core/record"
	"baton/internal/core/signed"
)

// openEdits are the proposals that came with a read's views, and the set that it has read.
type openEdits struct {
	proposals []signed.Message
	set       *record.Set
}

// ReadToEdit is like [Client.Read], for a sender, who also learns of every edit that has had a quorum's votes and is not on record.
func (c *Client) ReadToEdit(ctx context.Context, id delivery.ID) (*record.Record, record.Unsettled, error) {
	known, open, err := c.now().readOpen(ctx, id)
	if err != nil {
		return nil, record.Unsettled{}, err
	}
	return known, open.set.Unsettled(open.proposals), nil
}

func (c *Client) readOpen(ctx context.Context, id delivery.ID) (*record.Record, *openEdits, error) {
	open := &openEdits{}
	known, err := c.readBrief(ctx, question{lastRead: c.lastRead(id), nonce: newNonce(), brief: true, remember: c.shown, open: open})
	return known, open, err
}

// LastSet returns the statements that the latest read of a delivery has shown. The set is empty if they are forgotten.
func (c *Client) LastSet(id delivery.ID) *record.Set { return c.inMemory(id).checked }

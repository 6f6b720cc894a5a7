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
	c = c.now()
	last, shown := c.lastRead(id), &openEdits{}
	known, err := c.readBrief(ctx, question{checked: last.checked, nonce: newNonce(), brief: true, have: last.have, remember: c.shown, open: shown})
	if err != nil {
		return nil, record.Unsettled{}, err
	}
	return known, shown.set.Unsettled(shown.proposals), nil
}

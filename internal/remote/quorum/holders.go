package quorum

import (
	"context"

	"baton/internal/core/codec"
	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
)

// Holders returns the relays that may hold a delivery, with all that its sender has added.
func (c *Client) Holders(ctx context.Context, a *statement.Admitted) (roster.Filter, error) {
	c, holders := c.now(), a.Holders
	err := gather(ctx, c, round[codec.List[signed.Message]]{
		what: "read where a delivery may be held", ask: calling(c, wire.RecordWidenings, a.ID),
		take: func(_ network.Peer, widenings codec.List[signed.Message]) error {
			for _, m := range widenings {
				amendment, err := signed.OpenFrom[statement.Amendment](m, c.net.ID, a.Sender)
				if err != nil {
					return err
				}
				if amendment.Delivery == a.ID {
					holders = holders.Widened(amendment.Holders)
				}
			}
			return nil
		},
	})
	return holders, err
}

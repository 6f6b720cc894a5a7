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
	widenings, err := c.Widenings(ctx, a)
	return widenings.Apply(a.Holders), err
}

// Widenings returns the holders that a delivery's sender has added. If too few nodes answer, it returns an error
// along with the valid widenings that it did get.
func (c *Client) Widenings(ctx context.Context, a *statement.Admitted) (statement.Widenings, error) {
	c, widenings := c.now(), statement.Widenings{}
	err := gather(ctx, c, round[codec.List[signed.Message]]{
		what: "read where a delivery may be held", ask: calling(c, wire.RecordWidenings, a.ID),
		take: func(_ network.Peer, messages codec.List[signed.Message]) error {
			return widenings.Take(messages, c.net.ID, a)
		},
	})
	return widenings, err
}

package quorum

import (
	"context"

	"baton/internal/core/delivery"
	"baton/internal/core/wire"
)

// CheckExpiring returns nil if a quorum finds the expiry of a lent delivery due. It is called by a record node.
func (c *Client) CheckExpiring(ctx context.Context, id delivery.ID) error {
	return c.now().askToExpire(ctx, "sound out an expiry", wire.ExpireRequest{Delivery: id})
}

// Expire is [Client.Release] for a delivery that is lent: it has all nodes sign their expiries at one time.
func (c *Client) Expire(ctx context.Context, id delivery.ID) error {
	if err := c.CheckExpiring(ctx, id); err != nil {
		return err
	}
	return c.now().askToExpire(ctx, "sign an expiry", wire.ExpireRequest{Delivery: id, Sign: true})
}

func (c *Client) askToExpire(ctx context.Context, what string, request wire.ExpireRequest) error {
	return gather(ctx, c, round[wire.None]{what: what, delivery: request.Delivery, ask: calling(c, wire.RecordExpire, request)})
}

package quorum

import (
	"context"
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/system/wait"
)

// BeganToCancel reports whether any node that answers shows an unfinished cancellation by deputy. A quorum would not
// do, since a single node's vote spreads as the others restart. If her removal is settled, the nodes show it only on request.
func (c *Client) BeganToCancel(ctx context.Context, id delivery.ID, deputy identity.ID, settled bool) bool {
	c = c.now()
	ctx, cancel := context.WithTimeout(ctx, grace)
	defer cancel()
	hers := func(m signed.Message) bool {
		cancellation, err := signed.Open[statement.Cancellation](m, c.net.ID)
		return err == nil && cancellation.Delivery == id && m.Author.ID() == deputy
	}
	for reply, err := range wait.Each(c.net.Records, func(node network.Peer) (wire.ViewReply, error) {
		return do(ctx, c, node, wire.RecordView, wire.ReadRequest{Delivery: id, Brief: true, Share: true, Open: true, Aside: settled})
	}) {
		if err == nil && slices.ContainsFunc(reply.Open, hers) {
			return true
		}
	}
	return false
}

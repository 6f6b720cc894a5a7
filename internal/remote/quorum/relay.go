package quorum

import (
	"context"

	"baton/internal/core/fault"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/wire"
)

// maxLostBids ends a call to [Client.JoinAsRelay], so that the caller's pause can separate two relays that keep
// outbidding each other.
const maxLostBids = 3

// JoinAsRelay is like [Client.Join], for a relay. It also has the record nodes fix its
// volunteer's rank key, unless they did so for an earlier relay.
func (c *Client) JoinAsRelay(ctx context.Context, membership network.Membership) error {
	c = c.now()
	inviteState, err := c.spend(ctx, membership)
	if err != nil {
		return err
	}
	bidder := record.NewBidder(c.net, inviteState.Member.Terms().Volunteer)
	for lost := 0; inviteState.Rank == nil; inviteState.Rank = bidder.Decided() {
		if lost == maxLostBids {
			return fault.Later.Errorf("%s", err.Error()) // a node that has not heard of the join yet refuses only for now
		}
		err = gather(ctx, c, round[record.RankAnswer]{
			what: "draw the rank key", ask: calling(c, wire.RecordDraw, wire.DrawRequest{Serial: inviteState.Serial, Bid: bidder.Next()}),
			take: func(node network.Peer, answer record.RankAnswer) error { return bidder.Hear(node.ID, answer) },
		})
		if err != nil {
			lost++
		}
	}
	return c.putInviteState(ctx, "join", inviteState)
}

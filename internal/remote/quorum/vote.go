package quorum

import (
	"context"
	"fmt"
	"slices"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/delivery"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
)

// firstWindowBytes is how much an idle connection can send at once. More has to wait a round trip.
const firstWindowBytes = 14 << 10

// vote returns the request's proposals with a quorum's votes.
func (c *Client) vote(ctx context.Context, request wire.VoteRequest, teach teacher) (decided []record.Entry, err error) {
	gathered, ok := c.voteThroughNearest(ctx, request)
	if !ok {
		if gathered, err = c.voteAtEach(ctx, request, teach); err != nil {
			return nil, err
		}
	}
	for i, m := range request.Proposals {
		e := record.Entry{Statement: m}
		for _, node := range gathered.Nodes {
			e.Votes = append(e.Votes, node.Votes[i])
		}
		decided = append(decided, e)
	}
	return decided, nil
}

// Gather is a record node's answer to [wire.RecordGather].
func (c *Client) Gather(ctx context.Context, request wire.VoteRequest) (wire.Gathered, error) {
	c = c.now()
	return c.voteAtEach(ctx, request, c.teacher(ctx, request.Delivery))
}

func attachedBytes(request wire.VoteRequest) (bytes int) {
	for _, attachment := range request.Attachments {
		bytes += len(attachment)
	}
	return bytes
}

// voteThroughNearest sends a large request only to the node that answered first last time, which gathers the
// votes. That node's refusal proves nothing, and the client waits only as long as an honest node would need.
func (c *Client) voteThroughNearest(ctx context.Context, request wire.VoteRequest) (gathered wire.Gathered, ok bool) {
	bytes, took := attachedBytes(request), time.Duration(c.took.Load())
	if bytes <= firstWindowBytes || took == 0 {
		return gathered, false
	}
	ctx, cancel := transport.WhileMoving(ctx, max(ColdCallTrips*took, grace)) // the last round may have needed no call
	defer cancel()
	gathered, err := do(ctx, c, c.preferred(0)[0], wire.RecordGather, request)
	return gathered, err == nil && c.isQuorum(gathered, request)
}

func (c *Client) isQuorum(gathered wire.Gathered, request wire.VoteRequest) bool {
	left := slices.Clone(c.net.Records)
	for _, votes := range gathered.Nodes {
		i := slices.IndexFunc(left, func(node network.Peer) bool { return len(votes.Votes) > 0 && votes.Votes[0].Author.ID() == node.ID })
		if i < 0 || c.checkVotes(left[i], votes, request.Delivery, request.Proposals) != nil {
			return false
		}
		left = slices.Delete(left, i, i+1)
	}
	return len(gathered.Nodes) == c.net.Quorum()
}

func (c *Client) voteAtEach(ctx context.Context, request wire.VoteRequest, teach teacher) (gathered wire.Gathered, err error) {
	ask := calling(c, wire.RecordVote, request)
	err = gather(ctx, c, round[wire.Votes]{
		what: "gather votes", delivery: request.Delivery,
		ask: func(ctx context.Context, node network.Peer) (wire.Votes, error) {
			return taught(ctx, teach, node, func() (wire.Votes, error) { return ask(ctx, node) })
		},
		take: func(node network.Peer, reply wire.Votes) error {
			if err := c.checkVotes(node, reply, request.Delivery, request.Proposals); err != nil {
				return err
			}
			gathered.Nodes = append(gathered.Nodes, reply)
			return nil
		},
	})
	return gathered, err
}

func (c *Client) checkVotes(node network.Peer, reply wire.Votes, id delivery.ID, proposals []signed.Message) error {
	if len(reply.Votes) != len(proposals) {
		return fmt.Errorf("it gave %d votes for %d statements", len(reply.Votes), len(proposals))
	}
	for i, m := range proposals {
		if err := record.CheckVote(c.net, reply.Votes[i], node.ID, statement.Vote{Delivery: id, For: m.Hash(), Epoch: c.net.Epoch}); err != nil {
			return err
		}
	}
	return nil
}

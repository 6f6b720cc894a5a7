package quorum

import (
	"context"
	"errors"
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
)

// Survey returns the checked releases of those of ids that have ended. A release can be verified by itself, so
// those that were found are returned even with an error.
//
// It also returns the deliveries that some record node has never heard of. Whoever holds their lots passes their
// grants to [Client.Confirm]: a delivery that is not on record is never released.
func (c *Client) Survey(ctx context.Context, ids []delivery.ID) (released map[delivery.ID]statement.Release, unrecorded []delivery.ID, err error) {
	c = c.now()
	released = map[delivery.ID]statement.Release{}
	for batch := range slices.Chunk(ids, wire.MaxReleaseIDs) {
		strangers := make(map[delivery.ID]int, len(batch))
		for _, id := range batch {
			strangers[id] = 0
		}
		err := gather(ctx, c, round[wire.ReleasesReply]{
			what: "ask for releases", ask: calling(c, wire.RecordReleases, wire.ReleasesRequest{Deliveries: batch}),
			take: func(_ network.Peer, reply wire.ReleasesReply) error {
				for _, ended := range reply.Released {
					if _, asked := strangers[ended.Delivery]; !asked || released[ended.Delivery] != nil {
						continue
					}
					release := statement.Release(ended.Release)
					if err := release.Check(c.net, ended.Delivery); err != nil {
						return err
					}
					released[ended.Delivery] = release
				}
				slices.SortFunc(reply.Unknown, delivery.Compare)
				for _, id := range slices.Compact(reply.Unknown) {
					if _, asked := strangers[id]; asked {
						strangers[id]++
					}
				}
				return nil
			},
		})
		if err != nil {
			return released, unrecorded, err
		}
		for _, id := range batch {
			if strangers[id] > c.net.Faulty && released[id] == nil {
				unrecorded = append(unrecorded, id)
			}
		}
	}
	return released, unrecorded, nil
}

// Release releases a delivery that is due, and is called by a record node. It first gathers a quorum of pre-votes,
// so a node that is cut off or misled can't split the vote.
func (c *Client) Release(ctx context.Context, id delivery.ID) error {
	c = c.now()
	preVotes, err := c.askToRelease(ctx, "sound out a release", wire.ReleaseRequest{Delivery: id}, func(m signed.Message, node identity.ID) error {
		return record.CheckVote(c.net, m, node, statement.Due{Delivery: id, Epoch: c.net.Epoch})
	})
	if err != nil {
		return err
	}
	votes, err := c.askToRelease(ctx, "vote for a release", wire.ReleaseRequest{Delivery: id, Vote: true, PreVotes: preVotes}, func(m signed.Message, node identity.ID) error {
		return record.CheckReleaseVote(c.net, m, node, id)
	})
	if err != nil {
		return err
	}
	return c.Write(ctx, id, votes...)
}

// askToRelease returns one signature of each node of a quorum.
func (c *Client) askToRelease(ctx context.Context, what string, request wire.ReleaseRequest, check func(signed.Message, identity.ID) error) (signatures []signed.Message, _ error) {
	err := gather(ctx, c, round[wire.Votes]{
		what: what, delivery: request.Delivery, ask: calling(c, wire.RecordRelease, request),
		take: func(node network.Peer, reply wire.Votes) error {
			if len(reply.Votes) != 1 {
				return errors.New("it signed nothing")
			}
			if err := check(reply.Votes[0], node.ID); err != nil {
				return err
			}
			signatures = append(signatures, reply.Votes[0])
			return nil
		},
	})
	return signatures, err
}

package quorum

import (
	"context"
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/wire"
)

// Begun are the edits for which a removed deputy may hold a quorum's votes.
type Begun struct {
	record.Unsettled
	Unheard int // the nodes that have not answered, and may rule some of them out
}

// Begun is like [Client.ReadToEdit], for the edits of a removed deputy.
// Each node is given the removal before it is asked: see [record.MayHaveVotes].
func (c *Client) Begun(ctx context.Context, id delivery.ID, removal record.Deputation) (*record.Record, Begun, error) {
	c = c.now()
	type answer struct {
		hers []signed.Message
		err  error
	}
	answers := make(chan answer, len(c.net.Records))
	err := gather(ctx, c, round[wire.None]{
		what: "read the record", delivery: id,
		ask: func(ctx context.Context, node network.Peer) (wire.None, error) {
			hers, err := c.shownOf(ctx, node, id, removal)
			answers <- answer{hers, err}
			return wire.None{}, err
		},
	})
	if err != nil {
		return nil, Begun{}, err
	}
	known, open, err := c.readOpen(ctx, id)
	if err != nil {
		return nil, Begun{}, err
	}
	// The nodes beyond the quorum may rule out more. Each call ends soon after the round.
	var shown [][]signed.Message
	var begun record.Unsettled
	for range c.net.Records {
		if next := <-answers; next.err != nil {
			continue
		} else if shown = append(shown, next.hers); len(shown) < c.net.Quorum() {
			continue
		}
		if begun = open.set.Unsettled(record.MayHaveVotes(c.net.Size(), shown)); len(begun.Stakes()) == 0 {
			break
		}
	}
	return known, Begun{begun, len(c.net.Records) - len(shown)}, nil
}

// shownOf gives a node a removal, and returns the deputy's statements that the node has voted for or stored.
func (c *Client) shownOf(ctx context.Context, node network.Peer, id delivery.ID, removal record.Deputation) ([]signed.Message, error) {
	if _, err := do(ctx, c, node, wire.RecordDepute, removal.Signed); err != nil {
		return nil, err
	}
	reply, err := do(ctx, c, node, wire.RecordView, wire.ReadRequest{Delivery: id, Brief: true, Open: true})
	all := []signed.Message(reply.Open)
	for _, e := range reply.Entries { // a later read may miss a node that has stored one
		all = append(all, e.Statement)
	}
	return slices.DeleteFunc(all, func(m signed.Message) bool { return m.Author.ID() != removal.Deputy }), err
}

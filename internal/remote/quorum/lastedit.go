package quorum

import (
	"context"
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/wire"
)

// LastSet returns the statements that the latest read of a delivery has shown. The set is empty if they are forgotten.
func (c *Client) LastSet(id delivery.ID) *record.Set { return c.lastRead(id).checked }

// LastEdit is for a deputy who was removed after she had read set, and who has written statements since. It
// returns that record with those statements, and what at least one honest node says of them.
func (c *Client) LastEdit(ctx context.Context, set *record.Set, statements []digest.Hash) (*record.Record, wire.LastEdit, error) {
	c = c.now()
	var agreed wire.LastEdit
	var replies []wire.LastEdit
	err := gather(ctx, c, round[wire.LastEdit]{
		what: "ask what has become of the change", delivery: set.ID(),
		ask: calling(c, wire.RecordLastEdit, wire.LastEditRequest{Delivery: set.ID(), Statements: statements}),
		take: func(_ network.Peer, reply wire.LastEdit) error {
			with, err := set.Add(reply.Entries...)
			if err == nil {
				set, replies = with, append(replies, reply)
			}
			return err
		},
	})
	if err != nil {
		return nil, agreed, err
	}
	said := func(says func(wire.LastEdit) bool) bool {
		return len(replies)-len(slices.DeleteFunc(slices.Clone(replies), says)) > c.net.Faulty
	}
	agreed.Undone = said(func(reply wire.LastEdit) bool { return reply.Undone })
	agreed.Unsettled = said(func(reply wire.LastEdit) bool { return reply.Unsettled })
	witnesses := map[delivery.ID]int{}
	for _, reply := range replies {
		counted := map[delivery.ID]bool{}
		for _, id := range reply.Versions {
			if counted[id] {
				continue
			}
			counted[id] = true
			if witnesses[id]++; witnesses[id] == c.net.Faulty+1 {
				agreed.Versions = append(agreed.Versions, id)
			}
		}
	}
	return set.Record(), agreed, nil
}

package quorum

import (
	"context"
	"errors"
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/wire"
)

// Readers returns whom a relay must not serve each of ids. Those that it has learnt are returned also with an error.
func (c *Client) Readers(ctx context.Context, ids []delivery.ID) (map[delivery.ID]record.Readers, error) {
	c, readers := c.now(), map[delivery.ID]record.Readers{}
	for batch := range slices.Chunk(ids, wire.MaxReadersIDs) {
		answers := make([][]record.Readers, len(batch))
		err := gather(ctx, c, round[wire.ReadersReply]{
			what: "ask who may read", ask: calling(c, wire.RecordReaders, wire.ReadersRequest{Deliveries: batch, Owners: true}),
			take: func(_ network.Peer, reply wire.ReadersReply) error {
				if len(reply.Readers) != len(batch) || slices.ContainsFunc(reply.Readers, func(rs record.Readers) bool { return len(rs.Marks) > record.MaxMarks }) {
					return errors.New("its reply does not fit the request")
				}
				for i, answer := range reply.Readers {
					answers[i] = append(answers[i], answer)
				}
				return nil
			},
		})
		if err != nil {
			return readers, err
		}
		for i, id := range batch {
			readers[id] = record.AgreedReaders(answers[i], c.net.Faulty)
		}
	}
	return readers, nil
}

// MostCopies returns the most copies that a delivery in custody has asked for, by the word of at least one honest node.
func (c *Client) MostCopies(ctx context.Context) (int, error) {
	c = c.now()
	var answers []int
	err := gather(ctx, c, round[wire.ReadersReply]{
		what: "ask for how many copies senders have asked", ask: calling(c, wire.RecordReaders, wire.ReadersRequest{Owners: true}),
		take: func(_ network.Peer, reply wire.ReadersReply) error {
			if reply.MostCopies == nil {
				return errors.New("it does not say; upgrade it")
			}
			answers = append(answers, *reply.MostCopies)
			return nil
		},
	})
	if err != nil {
		return 0, err
	}
	slices.Sort(answers)
	return answers[len(answers)-1-c.net.Faulty], nil
}

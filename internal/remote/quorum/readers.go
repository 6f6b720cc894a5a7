package quorum

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/wire"
)

// Readers returns, for each of ids, whom a relay must not serve. With an error, it still returns what it has
// learned. Fewer answers than a quorum can only add to the keys that known already bars.
func (c *Client) Readers(ctx context.Context, ids []delivery.ID, known func(delivery.ID) record.Readers) (map[delivery.ID]record.Readers, error) {
	c, readers := c.now(), map[delivery.ID]record.Readers{}
	var failed error
	for batch := range slices.Chunk(ids, wire.MaxReadersIDs) {
		answers := make([][]record.Readers, len(batch))
		err := gather(ctx, c, round[wire.ReadersReply]{
			what: "ask who may read", ask: calling(c, wire.RecordReaders, wire.ReadersRequest{Deliveries: batch, Owners: true}),
			take: func(_ network.Peer, reply wire.ReadersReply) error {
				if len(reply.Readers) != len(batch) || slices.ContainsFunc(reply.Readers, func(rs record.Readers) bool { return rs.Len() > record.MaxMarks }) {
					return errors.New("its reply does not fit the request")
				}
				for i, answer := range reply.Readers {
					answers[i] = append(answers[i], answer)
				}
				return nil
			},
		})
		for i, id := range batch {
			if readers[id] = record.AgreedReaders(answers[i], c.net.Faulty); err != nil {
				readers[id] = alsoBarring(known(id), readers[id])
			}
		}
		if failed = cmp.Or(failed, err); err != nil && len(answers[0]) <= c.net.Faulty { // too few to bar anyone
			break
		}
	}
	return readers, failed
}

// alsoBarring returns readers that bar everyone whom known or heard bars. It ignores an allow list in heard, since
// that would also admit keys that have no ticket.
func alsoBarring(known, heard record.Readers) record.Readers {
	if heard.Closed {
		return known
	}
	return record.AgreedReaders([]record.Readers{known, heard}, 0)
}

// MostCopies returns the most copies that a delivery in custody has asked for, according to at least one honest node.
func (c *Client) MostCopies(ctx context.Context) (int, error) {
	c = c.now()
	var answers []int
	err := gather(ctx, c, round[wire.ReadersReply]{
		what: "ask for how many copies senders have asked", ask: calling(c, wire.RecordReaders, wire.ReadersRequest{}),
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

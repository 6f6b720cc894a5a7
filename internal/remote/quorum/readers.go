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

// MostCopies returns, for each format, the most copies that a delivery in custody of that format or a later one has
// asked for, according to at least one honest node.
func (c *Client) MostCopies(ctx context.Context) (map[delivery.Format]int, error) {
	c = c.now()
	answers := map[delivery.Format][]int{}
	err := gather(ctx, c, round[wire.ReadersReply]{
		what: "ask for how many copies senders have asked", ask: calling(c, wire.RecordReaders, wire.ReadersRequest{}),
		take: func(_ network.Peer, reply wire.ReadersReply) error {
			if reply.MostCopies == nil {
				return errors.New("it does not say; upgrade it")
			}
			answers[delivery.Format3] = append(answers[delivery.Format3], reply.MostCopiesFrom3)
			answers[delivery.Format2] = append(answers[delivery.Format2], *reply.MostCopies) // every relay knows it
			return nil
		},
	})
	if err != nil {
		return nil, err
	}
	most := map[delivery.Format]int{}
	for format, copies := range answers {
		slices.Sort(copies)
		most[format] = copies[len(copies)-1-c.net.Faulty]
	}
	return most, nil
}

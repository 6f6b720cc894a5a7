package quorum

import (
	"cmp"
	"context"
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/wire"
)

// CheckVersions returns nil if a quorum of the nodes accepts the statements about versions.
func (c *Client) CheckVersions(ctx context.Context) error {
	c = c.now()
	return gather(ctx, c, round[wire.None]{
		what: "ask about versions", ask: calling(c, wire.RecordKnowsVersions, wire.None{}),
		take: func(network.Peer, wire.None) error { return nil },
	})
}

// Series returns r and those other versions of its package that the user may read, the oldest first. more are later ones that r may not name yet.
func (c *Client) Series(ctx context.Context, r *record.Record, more ...delivery.ID) ([]*record.Record, error) {
	all, seen := []*record.Record{r}, map[delivery.ID]bool{r.ID: true}
	for at := 0; at < len(all); at++ {
		for _, id := range slices.Concat(all[at].Earlier(), more, all[at].Successors) {
			if seen[id] {
				continue
			}
			seen[id] = true
			other, err := c.Read(ctx, id)
			if err != nil && !fault.NotFound.Has(err) {
				return nil, err
			} else if err == nil && other.Sender == r.Sender { // anyone who knows an id can name it
				all = append(all, other)
			}
		}
	}
	slices.SortStableFunc(all, func(a, b *record.Record) int { // two that were sent at once have one number
		return cmp.Or(a.Number()-b.Number(), cmp.Compare(a.Admitted.Time, b.Admitted.Time))
	})
	return all, nil
}

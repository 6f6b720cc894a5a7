package quorum

import (
	"context"
	"slices"

	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/wire"
)

// Withdrawn returns those of users who have joined, and have no good invite left.
func (c *Client) Withdrawn(ctx context.Context, users []identity.ID) ([]identity.ID, error) {
	c = c.now()
	said := map[identity.ID]int{}
	err := gather(ctx, c, round[wire.Users]{
		what: "look up the recipients", ask: calling(c, wire.RecordWithdrawn, wire.Users{IDs: users}),
		take: func(_ network.Peer, reply wire.Users) error {
			slices.SortFunc(reply.IDs, identity.Compare)
			for _, id := range slices.Compact(reply.IDs) {
				said[id]++
			}
			return nil
		},
	})
	return slices.DeleteFunc(slices.Clone(users), func(id identity.ID) bool { return said[id] <= c.net.Faulty }), err
}

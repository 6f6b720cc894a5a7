package quorum

import (
	"context"
	"fmt"
	"slices"

	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/wire"
)

// ErrWithdrawn means that the client's own key has no valid invite left. It implies [ErrRefused].
var ErrWithdrawn = fault.WithHint(fmt.Errorf("%w: the network's operator has withdrawn your invite", ErrRefused), "ask the operator for a new one")

// Withdrawn returns those of users who have joined, and have no valid invite left.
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

package quorum

import (
	"context"
	"slices"

	"baton/internal/core/codec"
	"baton/internal/core/network"
	"baton/internal/core/wire"
)

// CountUndrained returns how many of the relays with some invites may hold lots, as far as at least one honest node says so.
func (c *Client) CountUndrained(ctx context.Context, invites []network.Serial) (undrained int, _ error) {
	c = c.now()
	for asked := range slices.Chunk(invites, wire.MaxSerials) {
		witnesses := make([]int, len(asked))
		err := gather(ctx, c, round[codec.List[network.Serial]]{
			what: "ask which relays have drained", ask: calling(c, wire.Undrained, asked),
			take: func(_ network.Peer, named codec.List[network.Serial]) error {
				for i, serial := range asked {
					if slices.Contains(named, serial) {
						witnesses[i]++
					}
				}
				return nil
			},
		})
		if err != nil {
			return 0, needsUpgrade(err, "list of the relays that have not drained")
		}
		undrained += len(slices.DeleteFunc(witnesses, func(nodes int) bool { return nodes <= c.net.Faulty }))
	}
	return undrained, nil
}

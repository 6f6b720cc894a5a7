package quorum

import (
	"context"

	"baton/internal/core/codec"
	"baton/internal/core/network"
	"baton/internal/core/wire"
)

// Drained returns the invites of the relays that have finished a drain. A relay can return to work, and nodes that
// missed that still name it. So a drain counts only if no more of the answers lack it than nodes may be faulty.
func (c *Client) Drained(ctx context.Context) (map[network.Serial]bool, error) {
	c = c.now()
	drained, witnesses := map[network.Serial]bool{}, map[network.Serial]int{}
	answers := 0
	err := gather(ctx, c, round[codec.List[network.Serial]]{
		what: "ask which relays have drained", ask: calling(c, wire.DrainedRelays, wire.None{}),
		take: func(_ network.Peer, named codec.List[network.Serial]) error {
			answers++
			counted := map[network.Serial]bool{}
			for _, serial := range named {
				if !counted[serial] {
					counted[serial] = true
					witnesses[serial]++
				}
			}
			return nil
		},
	})
	if err != nil {
		return nil, needsUpgrade(err, "list of the relays that have drained")
	}
	for serial, nodes := range witnesses {
		if answers-nodes <= c.net.Faulty {
			drained[serial] = true
		}
	}
	return drained, nil
}

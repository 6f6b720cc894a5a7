package quorum

import (
	"context"

	"baton/internal/core/codec"
	"baton/internal/core/network"
	"baton/internal/core/wire"
)

// Joined returns a part of the members whom the client's key has invited. It believes
// what more nodes say than may lie, which they do of every join that is done.
func (c *Client) Joined(ctx context.Context, part wire.MemberPart) (members []wire.Joined, err error) {
	c = c.now()
	said, withdrawn := map[wire.Joined]int{}, map[network.Serial]int{}
	err = gather(ctx, c, round[codec.List[wire.Joined]]{
		what: "list the members", ask: calling(c, wire.RecordMembers, part),
		take: func(_ network.Peer, reply codec.List[wire.Joined]) error {
			counted := map[network.Serial]bool{}
			for _, j := range reply {
				if counted[j.Serial] {
					continue
				}
				if counted[j.Serial] = true; j.Withdrawn {
					withdrawn[j.Serial]++
				}
				j.Withdrawn = false
				said[j]++
			}
			return nil
		},
	})
	for j, nodes := range said {
		if j.Withdrawn = withdrawn[j.Serial] > c.net.Faulty; nodes > c.net.Faulty {
			members = append(members, j)
		}
	}
	return members, err
}

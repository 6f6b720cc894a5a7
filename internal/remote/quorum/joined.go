package quorum

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"baton/internal/core/codec"
	"baton/internal/core/network"
	"baton/internal/core/wire"
)

// Joined returns a part of the members for whom the client's key is responsible, and of the invites that were
// withdrawn unused.
func (c *Client) Joined(ctx context.Context, part wire.MemberPart) ([]wire.Joined, error) {
	return joined(ctx, c, wire.RecordMembers, part)
}

// JoinedBy is like [Client.Joined], for up to [wire.MaxSerials] invites.
func (c *Client) JoinedBy(ctx context.Context, serials []network.Serial) ([]wire.Joined, error) {
	return joined(ctx, c, wire.RecordMembersOf, serials)
}

// JoinedWith is like [Client.Joined], for the members who have a label.
func (c *Client) JoinedWith(ctx context.Context, label wire.Label) ([]wire.Joined, error) {
	return joined(ctx, c, wire.RecordMembersWith, label)
}

// joined returns the members that more than f nodes report. That is true of every completed join.
func joined[Request any](ctx context.Context, c *Client, call wire.Call[Request, codec.List[wire.Joined]], request Request) (members []wire.Joined, err error) {
	c = c.now()
	said, withdrawn := map[wire.Joined]int{}, map[network.Serial]int{}
	err = gather(ctx, c, round[codec.List[wire.Joined]]{
		what: "list the members", ask: calling(c, call, request),
		take: func(_ network.Peer, reply codec.List[wire.Joined]) error {
			counted := map[network.Serial]bool{}
			for _, j := range reply {
				if j.Family != (network.Serial{}) && j.Seats == 0 {
					return errors.New("it does not say which places an invite has; upgrade it")
				}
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
	// A member's own entry goes last, since some nodes may know only of its withdrawal.
	slices.SortFunc(members, func(a, b wire.Joined) int { return cmp.Compare(a.Role, b.Role) })
	return members, err
}

package recordnode

import (
	"cmp"
	"context"

	bolt "go.etcd.io/bbolt"

	"baton/internal/core/codec"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/wire"
)

// joined gives an invite key its own members, and the root key all.
func (n *node) joined(_ context.Context, from identity.ID, part wire.MemberPart) (codec.List[wire.Joined], error) {
	if !n.keyring().has(from) {
		return nil, wire.Forbidden.Refuse("that is for the network's key and its invite keys, unless they are replaced, withdrawn or past their term")
	}
	return query(n.store, func(tx *bolt.Tx) (members codec.List[wire.Joined], _ error) {
		for _, value := range scan(tx.Bucket(standingsBucket), []byte{byte(part)}, nil) {
			standing, err := codec.Decode[record.Standing](value)
			if err != nil {
				return nil, err
			} else if standing.Member == nil {
				members = append(members, wire.Joined{Serial: standing.Serial, Withdrawn: standing.Withdrawal != nil})
				continue
			}
			membership := standing.Member.Membership
			invite := membership.Signed()
			if invite.Issuer != from && from != n.now().Root() {
				continue
			}
			j := wire.Joined{
				Serial: standing.Serial, Role: invite.Role, Name: cmp.Or(membership.Name.Text, invite.Volunteer),
				Region: invite.Region, Quota: invite.Quota, Withdrawn: standing.Withdrawal != nil, Expires: invite.Expires,
			}
			if invite.Seats > 0 {
				claim, _ := signed.Decode[network.Claim](membership.Claim) // it was checked at the join
				j.Family, j.Seat, j.First, j.Seats = invite.Serial, invite.First+claim.Seat, invite.First, invite.Seats
			}
			members = append(members, j)
		}
		return members, nil
	})
}

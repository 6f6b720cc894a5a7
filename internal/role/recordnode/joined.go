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

func (n *node) joined(_ context.Context, from identity.ID, part wire.MemberPart) (codec.List[wire.Joined], error) {
	return n.listJoined(from, "", []byte{byte(part)})
}

func (n *node) joinedBy(_ context.Context, from identity.ID, serials codec.List[network.Serial]) (codec.List[wire.Joined], error) {
	return n.listJoined(from, "", inviteStateKeys(serials)...)
}

func inviteStateKeys(serials []network.Serial) [][]byte {
	keys := make([][]byte, len(serials))
	for i, serial := range serials {
		key := inviteStateKey(serial)
		keys[i] = key[:]
	}
	return keys
}

// listJoined lists the members whose invite states have keys with one of prefixes. An invite key gets only its own
// members and the groups of any key called namesake, and the root key gets all.
func (n *node) listJoined(from identity.ID, namesake string, prefixes ...[]byte) (codec.List[wire.Joined], error) {
	if !n.keyring().has(from) {
		return nil, wire.Forbidden.Refuse("that is for the network's key and its invite keys, unless they are replaced, withdrawn or past their term")
	}
	shown := func(invite network.Invite) bool {
		return invite.Issuer == from || from == n.now().Root() || invite.Apart && namesake != "" && invite.Inviter == namesake
	}
	return query(n.store, func(tx *bolt.Tx) (members codec.List[wire.Joined], _ error) {
		for _, prefix := range prefixes {
			for _, value := range scan(tx.Bucket(inviteStatesBucket), prefix, nil) {
				inviteState, err := codec.Decode[record.InviteState](value)
				if err != nil {
					return nil, err
				}
				if inviteState.Member == nil || shown(inviteState.Member.Membership.Signed()) {
					members = append(members, joinedOf(inviteState))
				}
			}
		}
		return members, nil
	})
}

func joinedOf(inviteState record.InviteState) wire.Joined {
	j := wire.Joined{Serial: inviteState.Serial, Withdrawn: inviteState.Withdrawal != nil}
	if inviteState.Member == nil {
		return j
	}
	membership := inviteState.Member.Membership
	invite := membership.Signed()
	j.Role, j.Name = invite.Role, cmp.Or(membership.Name.Text, invite.Volunteer)
	j.Region, j.Quota, j.Expires = invite.Region, invite.Quota, invite.Expires
	if invite.Seats > 0 {
		claim, _ := signed.Decode[network.Claim](membership.Claim) // it was checked at the join
		j.Family, j.Seat, j.First, j.Seats = invite.Serial, invite.First+claim.Seat, invite.First, invite.Seats
	}
	return j
}

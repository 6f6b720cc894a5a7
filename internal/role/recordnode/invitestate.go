package recordnode

import (
	"context"

	bolt "go.etcd.io/bbolt"

	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/roster"
	"baton/internal/core/wire"
)

var (
	errOutsider   = wire.Forbidden.Refuse("that is for the network's members only")
	errNotJoined  = wire.Unknown.Refuse("the relay has not joined yet")
	errRelaySpent = wire.Conflict.Refuse("this invite admits one relay, and another has used it")
	errRelayTerms = wire.Conflict.Refuse("another invite for the same place is on record; ask for a new one")
)

// lacking returns refusal. While the node is still catching up, its data may be stale, so it returns errCatchingUp instead.
func (n *node) lacking(refusal error) error {
	if !n.isReady() {
		return errCatchingUp
	}
	return refusal
}

// joinedRelay returns the state of a relay's invite, if it is valid and a quorum has spent it on id.
func (n *node) joinedRelay(serial network.Serial, id identity.ID) (record.InviteState, error) {
	inviteState, err := n.store.inviteState(serial)
	switch {
	case err != nil:
		return inviteState, err
	case inviteState.Withdrawal != nil:
		return inviteState, errWithdrawn
	case inviteState.Member == nil:
		return inviteState, n.lacking(errNotJoined)
	case inviteState.Member.ID() != id || inviteState.Member.Terms().Role != network.Relay:
		return inviteState, errRelaySpent
	}
	return inviteState, nil
}

// confirmRelay is joinedRelay for the very invite that the relay shows.
func (n *node) confirmRelay(invite network.Issued) (record.InviteState, error) {
	inviteState, err := n.joinedRelay(invite.Serial, invite.Member)
	if err == nil && inviteState.Member.Membership.Invite.Hash() != invite.Hash {
		return inviteState, errRelayTerms
	}
	return inviteState, err
}

// relayInvite answers a middle relay that checks the invite of a relay which is not on the roster.
func (n *node) relayInvite(_ context.Context, from identity.ID, invite network.Issued) (wire.None, error) {
	if err := n.checkInvited(from); err != nil {
		return wire.None{}, err
	}
	_, err := n.confirmRelay(invite)
	return wire.None{}, err
}

// Confirm implements [registry.Members].
func (n *node) Confirm(invite network.Issued) (good network.Good, key roster.RankKey, err error) {
	good, err = invite.Confirm(func(network.Issued) error {
		inviteState, err := n.confirmRelay(invite)
		switch {
		case err != nil:
			return err
		case inviteState.Rank == nil:
			return n.lacking(errNotJoined)
		}
		key = inviteState.Rank.For.Key
		return nil
	})
	return good, key, err
}

// Withdrawn implements [registry.Members].
func (n *node) Withdrawn(serial network.Serial) bool { return n.store.isWithdrawn(serial) }

// Insider implements [registry.Members]. A guest is one while it has something to fetch or to send.
func (n *node) Insider(id identity.ID) error {
	err := n.checkInvited(id)
	if err != nil && (n.net.IsGateway(id) || n.store.awaitsGuest(id) || len(n.store.openRequests(id)) > 0) {
		return nil
	}
	return err
}

// checkInvited refuses all but the network's key, its record nodes and those with a valid invite.
func (n *node) checkInvited(id identity.ID) error {
	if now := n.now(); n.keyring().has(id) || id == now.Spare() || now.IsRecordNode(id) || id == n.key.ID() {
		return nil
	}
	serials, err := query(n.store, func(tx *bolt.Tx) (serials []network.Serial, _ error) {
		for serial := range scan(tx.Bucket(membersBucket), id[:], nil) {
			serials = append(serials, network.Serial(serial))
		}
		return serials, nil
	})
	if err != nil {
		return err
	}
	refusal := errOutsider
	for _, serial := range serials {
		if !n.store.isWithdrawn(serial) {
			return nil
		}
		refusal = wire.Forbidden.Refuse(errWithdrawn.Reason)
	}
	return n.lacking(refusal)
}

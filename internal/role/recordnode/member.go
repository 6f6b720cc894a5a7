package recordnode

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/wire"
)

var (
	errWithdrawn = wire.Conflict.Refuse(wire.InviteWithdrawn)
	errSpent     = wire.ErrSpent
	errRegion    = wire.Conflict.Refuse("the key that signed the invite may not give its region; ask for a new one")
	errOldKey    = wire.Conflict.Refuse("the network's operator has withdrawn this key; join with a new one, in a new home or folder")
)

func (n *node) join(ctx context.Context, from identity.ID, member record.Member) (wire.Votes, error) {
	welcome, err := member.Welcome(n.now())
	if err := cmp.Or(err, member.Public.Check()); err != nil {
		return wire.Votes{}, err
	}
	if welcome.Member != from {
		return wire.Votes{}, wire.Forbidden.Refuse("nobody may join for another")
	}
	if err := n.claim(ctx, member.Membership, from); err != nil {
		return wire.Votes{}, err
	}
	return wire.Votes{Votes: []signed.Message{signed.Sign(n.key, n.net.ID, welcome)}}, nil
}

// claim returns nil once the invite is valid, and durably tied to member.
func (n *node) claim(ctx context.Context, membership network.Membership, member identity.ID) error {
	invite, serial := membership.Signed(), membership.Terms().Serial
	if n.store.isWithdrawn(serial) {
		return errWithdrawn
	}
	if err := n.refuseWithdrawn(errOldKey, member); err != nil {
		return err
	}
	if rivalled, err := n.store.rivalled(serial, member); err != nil || rivalled {
		return cmp.Or(err, error(errSpent))
	}
	holder, err := n.store.claimant(serial)
	switch {
	case err != nil:
		return err
	case holder == member && n.isClosed(invite) && !n.store.isSpent(serial): // a join that failed keeps no place
		return noPlace(invite)
	case holder == member:
		return cmp.Or(n.checkTerms(membership), n.store.checkVolunteer(membership))
	case holder != identity.ID{} || n.registry.ClaimedByAnother(serial, member):
		return errSpent
	case n.store.isWithdrawn(invite.Serial):
		return wire.Conflict.Refuse("the network's operator has withdrawn the key that signed the invite")
	case n.isClosed(invite):
		return noPlace(invite)
	case !n.now().MayInvite(invite) && (invite.Issuer != identity.ID{} || !n.registry.ClaimedBy(serial, member)): // ClaimedBy: the member spent the invite under format 1
		return wire.Conflict.Refuse("the key that signed the invite has since been replaced, or given limits that the invite exceeds; ask for a new one")
	case !n.now().MayPlace(invite):
		return errRegion
	case invite.Expired(time.Now()):
		return wire.Conflict.Refuse("the invite expired unused at " + time.Unix(invite.Expires, 0).UTC().Format("2006-01-02 15:04 MST") + "; ask for a new one")
	}
	if err := n.store.checkVolunteer(membership); err != nil {
		return err
	}
	return n.store.update(ctx, func(t *txn) error {
		if err := t.claimVolunteer(membership.Terms(), member); err != nil {
			return err
		} else if t.claim(serial, member) != member {
			return errSpent
		}
		return nil
	})
}

// isClosed reports whether the free seats of an invite are withdrawn, by themselves or with their invite key.
func (n *node) isClosed(invite network.Invite) bool {
	return n.store.isWithdrawn(invite.Serial) || invite.Shared() && n.store.isWithdrawn(invite.Serial.Seat(network.Whole(invite.First)))
}

func noPlace(invite network.Invite) error {
	return wire.Conflict.Refuse(fmt.Sprintf("all %d places of the invite are taken or withdrawn; ask for a new one", invite.Seats))
}

// isSpent reports whether a member is known to be on record for an invite.
func (s *store) isSpent(serial network.Serial) bool {
	inviteState, err := s.inviteState(serial)
	return err == nil && inviteState.Member != nil
}

func (n *node) seats(_ context.Context, from identity.ID, request wire.SeatsRequest) (seats wire.Seats, _ error) {
	for i := range seats {
		serial := request.Family.Seat(request.First + i)
		switch holder, err := n.store.claimant(serial); {
		case err != nil:
			return seats, err
		case n.store.isWithdrawn(serial) || holder != from && holder != identity.ID{}:
			seats[i] = wire.SeatTaken
		case holder == from:
			seats[i] = wire.SeatMine
		}
	}
	return seats, nil
}

func (n *node) putInviteState(ctx context.Context, _ identity.ID, inviteState record.InviteState) (wire.None, error) {
	report, err := inviteState.Check(n.net)
	if err != nil {
		return wire.None{}, err
	}
	news := report.Now(n.keyring())
	if news.Withdrawal != inviteState.Withdrawal {
		return wire.None{}, wire.Forbidden.Refuse("that key has been replaced or withdrawn")
	}
	if err := n.checkRegion(inviteState); err != nil {
		return wire.None{}, err
	}
	return wire.None{}, n.store.update(ctx, func(t *txn) error { return t.mergeInviteState(news) })
}

// checkRegion refuses a member whose region its key may not give, unless it has joined with that.
// Its votes may be for another invite to the same seat.
func (n *node) checkRegion(shown record.InviteState) error {
	if shown.Member == nil || n.now().MayPlace(shown.Member.Membership.Signed()) {
		return nil
	}
	own, err := n.store.inviteState(shown.Serial)
	if err == nil && (own.Member == nil || own.Member.Membership.Invite.Hash() != shown.Member.Membership.Invite.Hash()) {
		return errRegion
	}
	return err
}

func (n *node) publicKey(_ context.Context, from identity.ID, request wire.KeyRequest) (wire.KeyReply, error) {
	if err := n.checkInvited(from); err != nil && !n.store.sendsTo(from, request.Member) {
		return wire.KeyReply{}, err
	}
	asker, err := n.store.member(from)
	if err != nil {
		return wire.KeyReply{}, err
	}
	reply, err := n.store.member(request.Member)
	if asker.Public == nil && !n.store.sendsTo(from, request.Member) { // a relay, which sees the id of every sender
		reply.Member = nil
	}
	if err == nil && reply.Public == nil && !reply.Withdrawn {
		reply.Public, err = n.store.guest(request.Member)
	}
	return reply, err
}

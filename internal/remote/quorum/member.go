package quorum

import (
	"context"
	"errors"
	"fmt"

	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/wire"
)

// Join spends an invite on the client's identity, and publishes its keys. It
// returns [ErrRefused] if the invite is withdrawn, expired or spent on someone else.
func (c *Client) Join(ctx context.Context, membership network.Membership) error {
	c = c.now()
	_, err := c.spend(ctx, membership)
	return err
}

func (c *Client) spend(ctx context.Context, membership network.Membership) (record.InviteState, error) {
	member := record.Member{Membership: membership, Public: c.key.Public()}
	welcome, err := member.Welcome(c.net)
	if err != nil {
		return record.InviteState{}, err
	}
	err = gather(ctx, c, round[wire.Votes]{
		what: "join", ask: calling(c, wire.RecordJoin, member),
		take: func(node network.Peer, reply wire.Votes) error {
			if len(reply.Votes) != 1 {
				return fmt.Errorf("it gave %d votes for one invite", len(reply.Votes))
			}
			if err := record.CheckVote(c.net, reply.Votes[0], node.ID, welcome); err != nil {
				return err
			}
			member.Votes = append(member.Votes, reply.Votes[0])
			return nil
		},
	})
	if err != nil {
		return record.InviteState{}, err
	}
	inviteState := record.InviteState{Serial: welcome.Serial, Member: &member}
	return inviteState, c.putInviteState(ctx, "join", inviteState)
}

func (c *Client) putInviteState(ctx context.Context, what string, inviteState record.InviteState) error {
	return gather(ctx, c, round[wire.None]{what: what, ask: calling(c, wire.RecordInviteState, inviteState)})
}

// Withdraw ends a user's or a relay's invite for good. The client's key must be
// the network's.
func (c *Client) Withdraw(ctx context.Context, serial network.Serial) error {
	c = c.now()
	return c.withdraw(ctx, serial, signed.Sign(c.key, c.net.ID, record.Withdrawal{Serial: serial}))
}

func (c *Client) withdraw(ctx context.Context, serial network.Serial, withdrawal signed.Message) error {
	inviteState := record.InviteState{Serial: serial, Withdrawal: &withdrawal}
	if _, err := inviteState.Check(c.net); err != nil {
		return err
	}
	return c.putInviteState(ctx, "withdraw the invite", inviteState)
}

// A User is someone who can be sent to.
type User struct {
	identity.Public
	Member *network.Membership // nil unless the network admitted it under a name
}

// User returns a user's keys and name, checked against its id. The error is of class
// [fault.NotFound] if it never joined or used a link, or its invite is withdrawn.
func (c *Client) User(ctx context.Context, id identity.ID) (User, error) {
	c = c.now()
	var public *identity.Public
	var member *network.Membership
	withdrawn, named := 0, map[digest.Hash]int{}
	err := gather(ctx, c, round[wire.KeyReply]{
		what: "look up " + id.Short(), ask: calling(c, wire.RecordKey, wire.KeyRequest{Member: id}),
		take: func(_ network.Peer, reply wire.KeyReply) error {
			switch {
			case reply.Withdrawn:
				withdrawn++
			case reply.Public == nil:
			case reply.Public.Card().ID() != id:
				return errors.New("it gave another user's keys")
			default:
				public = reply.Public
				if reply.Member != nil && reply.Member.Name.Text != "" {
					if _, err := reply.Member.Check(c.net, id, network.User); err != nil {
						return err
					}
					// A former key can sign another name for a lying node to show, so the name that most nodes give counts.
					invite := reply.Member.Invite.Hash()
					if named[invite]++; member == nil || named[invite] > named[member.Invite.Hash()] {
						member = reply.Member
					}
				}
			}
			return nil
		},
	})
	switch {
	case err != nil:
		return User{}, err
	case withdrawn > c.net.Faulty:
		return User{}, fault.WithHint(fault.NotFound.Errorf("the invite of %s is withdrawn", id), "they can join with a new invite in a new home, which gives them a new id")
	case public == nil:
		return User{}, fault.WithHint(fault.NotFound.Errorf("%s has not joined this network", id), "the recipient runs `baton join` first, or you send with --to-link")
	}
	return User{*public, member}, nil
}

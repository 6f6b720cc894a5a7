package record

import (
	"baton/internal/core/codec"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
)

// A Welcome is a record node's vote to spend an invite on one identity.
type Welcome struct {
	Serial network.Serial  `cbor:"1,keyasint"`
	Member identity.ID     `cbor:"2,keyasint"`
	Epoch  statement.Epoch `cbor:"3,keyasint"`
}

// A Withdrawal is signed by the network's root key, and ends an invite for good.
type Withdrawal struct {
	_      struct{} `cbor:",toarray"`
	Serial network.Serial
}

// An Unseating is an inviter's [Withdrawal] of one of its own seats, or of a [network.Whole] invite.
type Unseating struct {
	Index int `cbor:"1,keyasint,omitzero"`
}

// Kind implements [signed.Body].
func (Unseating) Kind() signed.Kind { return "unseating" }

// MayWithdraw reports whether a withdrawal of serial was signed by a key that may do so in the epoch of net.
func MayWithdraw(net *network.Network, m signed.Message, serial network.Serial) bool {
	author := m.Author.ID()
	if author == net.Root() {
		return CheckVote(net, m, author, Withdrawal{Serial: serial}) == nil
	}
	inviter, named := net.Inviter(author)
	seat, err := signed.Open[Unseating](m, net.ID)
	isInvite := network.Whole(inviter.Count) < seat.Index && seat.Index < inviter.Count
	isMark := network.Given(inviter.Count) < seat.Index && seat.Index <= network.Given(0)
	return named && err == nil && (isInvite || isMark) && inviter.Serial.Seat(seat.Index) == serial
}

// Kind implements [signed.Body].
func (Welcome) Kind() signed.Kind { return "welcome" }

// Kind implements [signed.Body].
func (Withdrawal) Kind() signed.Kind { return "withdrawal" }

// A Member is a user's or a relay's keys, and the quorum that spent an invite on them.
type Member struct {
	_          struct{} `cbor:",toarray"`
	Membership network.Membership
	Public     identity.Public
	Votes      codec.List[signed.Message] // on its [Welcome]
}

// ID returns the member's id.
func (m Member) ID() identity.ID { return m.Public.Card().ID() }

// Terms returns the invite of a member that was checked.
func (m Member) Terms() network.Invite { return m.Membership.Terms() }

// Welcome checks m's invite, and returns what votes of net's epoch must say.
func (m Member) Welcome(net *network.Network) (Welcome, error) {
	role := network.User
	if m.Terms().Role == network.Relay {
		role = network.Relay
	}
	invite, err := m.Membership.Check(net, m.ID(), role)
	return Welcome{Serial: invite.Serial, Member: m.ID(), Epoch: net.Epoch}, err
}

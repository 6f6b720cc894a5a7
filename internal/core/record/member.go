package record

import (
	"cmp"

	"baton/internal/core/codec"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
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

// An Unseating is an inviter's [Withdrawal] of one of its own seats.
type Unseating struct {
	Index int `cbor:"1,keyasint,omitzero"`
}

// Kind implements [signed.Body].
func (Unseating) Kind() signed.Kind { return "unseating" }

// MayWithdraw reports whether a withdrawal of serial was signed by a key that may do so in net's own epoch.
func MayWithdraw(net *network.Network, m signed.Message, serial network.Serial) bool {
	author := m.Author.ID()
	if author == net.Root() {
		return CheckVote(net, m, author, Withdrawal{Serial: serial}) == nil
	}
	inviter, named := net.Inviter(author)
	seat, err := signed.Open[Unseating](m, net.ID)
	return named && err == nil && 0 <= seat.Index && seat.Index < inviter.Count && inviter.Serial.Seat(seat.Index) == serial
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

// A Standing is all that record nodes share about one invite.
type Standing struct {
	Serial     network.Serial  `cbor:"1,keyasint,omitzero"`
	Member     *Member         `cbor:"2,keyasint,omitzero"` // nil until someone has joined with it
	Withdrawal *signed.Message `cbor:"3,keyasint,omitzero"` // nil while it is good
	Rank       *RankQuorum     `cbor:"4,keyasint,omitzero"` // fixes the rank key of a relay's volunteer
}

type standing1 struct {
	_          struct{} `cbor:",toarray"`
	Serial     network.Serial
	Member     *Member
	Withdrawal *signed.Message
}

// UnmarshalCBOR decodes a standing of either format.
func (s *Standing) UnmarshalCBOR(data []byte) error {
	type standing2 Standing
	return codec.DecodeEither(data, (*standing2)(s), func(old standing1) standing2 {
		return standing2{Serial: old.Serial, Member: old.Member, Withdrawal: old.Withdrawal}
	})
}

// Check verifies s.
func (s Standing) Check(net *network.Network) error {
	if s.Member == nil && s.Withdrawal == nil {
		return fault.Integrity.Errorf("nothing is said about the invite")
	}
	if s.Withdrawal != nil && !net.Ever(func(n *network.Network) bool { return MayWithdraw(n, *s.Withdrawal, s.Serial) }) {
		return fault.Integrity.Errorf("only the network's key, or the invite key that gave it, can withdraw an invite")
	}
	if s.Rank != nil {
		if s.Member == nil || s.Member.Terms().Role != network.Relay || !s.Rank.final() {
			return fault.Integrity.Errorf("a rank key needs a relay, and final votes")
		}
		if err := s.Rank.check(net, s.Member.Terms().Volunteer); err != nil {
			return err
		}
	}
	if s.Member == nil {
		return nil
	}
	welcome, err := s.Member.Welcome(net)
	if err == nil && welcome.Serial != s.Serial {
		return fault.Integrity.Errorf("the member came by another invite")
	}
	if len(s.Member.Votes) > 0 {
		first, _ := signed.Decode[Welcome](s.Member.Votes[0]) // it is checked with the others
		welcome.Epoch = first.Epoch
	}
	return cmp.Or(err, checkVotes(net, welcome.Epoch, s.Member.Votes, welcome))
}

// Merge returns all that two checked standings of one invite say.
func (s Standing) Merge(other Standing) Standing {
	return Standing{
		Serial: other.Serial, Member: cmp.Or(s.Member, other.Member),
		Withdrawal: cmp.Or(s.Withdrawal, other.Withdrawal), Rank: cmp.Or(s.Rank, other.Rank),
	}
}

// Digest is equal for two standings of one invite if neither adds to the other.
func (s Standing) Digest() digest.Hash {
	var has [2]byte
	if s.Member != nil {
		has[0] = 1
	}
	if s.Rank != nil {
		has[0] = 2
	}
	if s.Withdrawal != nil {
		has[1] = 1
	}
	return digest.Sum("standing", s.Serial[:], has[:])
}

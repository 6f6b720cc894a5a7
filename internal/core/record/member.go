package record

import (
	"cmp"

	"baton/internal/core/codec"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/signed"
)

// A Welcome is a record node's vote to spend an invite on one identity.
type Welcome struct {
	_      struct{} `cbor:",toarray"`
	Serial network.Serial
	Member identity.ID
}

// A Withdrawal is signed by the network's key, and ends an invite for good.
type Withdrawal struct {
	_      struct{} `cbor:",toarray"`
	Serial network.Serial
}

// Kind implements [signed.Body].
func (Welcome) Kind() signed.Kind { return "welcome" }

// Kind implements [signed.Body].
func (Withdrawal) Kind() signed.Kind { return "withdrawal" }

// A Member is a user's keys, and the quorum that spent an invite on them.
type Member struct {
	_          struct{} `cbor:",toarray"`
	Membership network.Membership
	Public     identity.Public
	Votes      codec.List[signed.Message] // on its [Welcome]
}

// Welcome checks all of m but its votes, and returns what they must say.
func (m Member) Welcome(net *network.Network) (Welcome, error) {
	if _, err := identity.KEM().NewPublicKey(m.Public.Wrapping); err != nil {
		return Welcome{}, fault.Integrity.Errorf("the member's wrapping key is malformed: %w", err)
	}
	id := m.Public.Card().ID()
	invite, err := m.Membership.Check(net.ID, id, network.User)
	return Welcome{Serial: invite.Serial, Member: id}, err
}

// A Standing is all that record nodes share about one invite.
type Standing struct {
	_          struct{} `cbor:",toarray"`
	Serial     network.Serial
	Member     *Member         // nil until a user has joined with it
	Withdrawal *signed.Message // nil while it is good
}

// Check verifies s.
func (s Standing) Check(net *network.Network) error {
	if s.Member == nil && s.Withdrawal == nil {
		return fault.Integrity.Errorf("nothing is said about the invite")
	}
	if s.Withdrawal != nil {
		if err := CheckVote(net, *s.Withdrawal, net.ID, Withdrawal{Serial: s.Serial}); err != nil {
			return fault.Integrity.Errorf("only the network's key can withdraw an invite")
		}
	}
	if s.Member == nil {
		return nil
	}
	welcome, err := s.Member.Welcome(net)
	if err == nil && welcome.Serial != s.Serial {
		return fault.Integrity.Errorf("the member came by another invite")
	}
	return cmp.Or(err, checkVotes(net, s.Member.Votes, welcome))
}

// Merge returns all that two checked standings of one invite say.
func (s Standing) Merge(other Standing) Standing {
	return Standing{Serial: other.Serial, Member: cmp.Or(s.Member, other.Member), Withdrawal: cmp.Or(s.Withdrawal, other.Withdrawal)}
}

// Digest is equal for two standings of one invite if neither adds to the other.
func (s Standing) Digest() digest.Hash {
	var has [2]byte
	if s.Member != nil {
		has[0] = 1
	}
	if s.Withdrawal != nil {
		has[1] = 1
	}
	return digest.Sum("standing", s.Serial[:], has[:])
}

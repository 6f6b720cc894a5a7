package record

import (
	"bytes"
	"cmp"

	"baton/internal/core/codec"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/network"
	"baton/internal/core/signed"
)

// maxInviteBytes bounds the invite and the name in an invite state. No call ever carried more.
const maxInviteBytes = 32 << 10

// An InviteState is all that record nodes share about one invite.
type InviteState struct {
	Serial     network.Serial  `cbor:"1,keyasint,omitzero"`
	Member     *Member         `cbor:"2,keyasint,omitzero"` // nil until someone has joined with the invite
	Withdrawal *signed.Message `cbor:"3,keyasint,omitzero"` // nil unless the invite is withdrawn
	Rank       *RankQuorum     `cbor:"4,keyasint,omitzero"` // fixes the rank key of a relay's volunteer
}

type inviteState1 struct {
	_          struct{} `cbor:",toarray"`
	Serial     network.Serial
	Member     *Member
	Withdrawal *signed.Message
}

// UnmarshalCBOR decodes an invite state of either format.
func (s *InviteState) UnmarshalCBOR(data []byte) error {
	type inviteState2 InviteState
	return codec.DecodeEither(data, (*inviteState2)(s), func(old inviteState1) inviteState2 {
		return inviteState2{Serial: old.Serial, Member: old.Member, Withdrawal: old.Withdrawal}
	})
}

// DecodeInviteState reads an invite state as a record node stores it. An earlier version could
// pair a member with another volunteer's rank key, which is left out.
func DecodeInviteState(data []byte) (InviteState, error) {
	s, err := codec.Decode[InviteState](data)
	if s.Rank != nil && s.Member != nil && s.Rank.For.Volunteer != s.Member.Terms().Volunteer {
		s.Rank = nil
	}
	return s, err
}

// A Report is an [InviteState] that was valid at some time: each of its signatures is by a key that was allowed to
// sign it in some epoch. A key that has since been replaced or withdrawn can still make new reports.
type Report struct{ inviteState InviteState }

// Check verifies the signatures in s.
func (s InviteState) Check(net *network.Network) (Report, error) {
	if s.Member == nil && s.Withdrawal == nil {
		return Report{}, fault.Integrity.Errorf("nothing is said about the invite")
	}
	if s.Withdrawal != nil && !net.Ever(func(n *network.Network) bool { return MayWithdraw(n, *s.Withdrawal, s.Serial) }) {
		return Report{}, fault.Integrity.Errorf("only the network's key, or the invite key that gave it, can withdraw an invite")
	}
	if err := cmp.Or(s.checkRank(net), s.checkMember(net)); err != nil {
		return Report{}, err
	}
	return Report{s}, nil
}

func (s InviteState) checkRank(net *network.Network) error {
	if s.Rank == nil {
		return nil
	}
	if s.Member == nil || s.Member.Terms().Role != network.Relay || !s.Rank.final() {
		return fault.Integrity.Errorf("a rank key needs a relay, and final votes")
	}
	return s.Rank.check(net, s.Member.Terms().Volunteer)
}

func (s InviteState) checkMember(net *network.Network) error {
	if s.Member == nil {
		return nil
	}
	if m := s.Member.Membership; len(m.Invite.Body)+len(m.Name.Text) > maxInviteBytes {
		return fault.Integrity.Errorf("the invite and its name are over %d bytes", maxInviteBytes)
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

// An Authority says what the keys that sign invites may do now.
type Authority interface {
	MayInvite(network.Invite) bool
	MayWithdraw(withdrawal signed.Message, serial network.Serial) bool
}

// News is the part of a [Report] that is still valid.
type News struct {
	InviteState
	// mayReplace says that the key which signed the member's invite is still allowed to issue it.
	mayReplace bool
}

// Now returns r without a withdrawal that its key may no longer sign. The member
// stays, since a quorum has voted for it.
func (r Report) Now(a Authority) News {
	news := News{InviteState: r.inviteState}
	if news.Withdrawal != nil && !a.MayWithdraw(*news.Withdrawal, news.Serial) {
		news.Withdrawal = nil
	}
	news.mayReplace = news.Member != nil && a.MayInvite(news.Member.Membership.Signed())
	return news
}

// Withdrawal returns r's withdrawal alone, if it has one.
func (r Report) Withdrawal() (Report, bool) {
	return Report{InviteState{Serial: r.inviteState.Serial, Withdrawal: r.inviteState.Withdrawal}}, r.inviteState.Withdrawal != nil
}

// With returns s merged with news. The votes for a member don't cover the terms of its invite, so a former key
// could sign other terms for the same member. Such terms replace nothing unless the invite is withdrawn.
func (s InviteState) With(news News) InviteState {
	rival := s.Member != nil && news.Member != nil && s.Member.terms() != news.Member.terms()
	if rival && !news.mayReplace && s.Withdrawal == nil && news.Withdrawal == nil {
		return s
	}
	return s.Merge(news.InviteState)
}

// Merge combines two valid states of one invite, with the same result in either order. Of two invites for one
// seat, the one with the lower hash counts, with its own rank key.
func (s InviteState) Merge(other InviteState) InviteState {
	merged := InviteState{Serial: other.Serial, Withdrawal: cmp.Or(s.Withdrawal, other.Withdrawal)}
	if s.Member == nil || other.Member != nil && bytes.Compare(other.Member.order(), s.Member.order()) < 0 {
		s, other = other, s
	}
	merged.Member, merged.Rank = s.Member, s.Rank
	if other.Member != nil && other.Member.terms() == s.Member.terms() {
		merged.Rank = cmp.Or(s.Rank, other.Rank)
	}
	return merged
}

// terms returns a hash of m's identity and invite.
func (m Member) terms() digest.Hash {
	invite, id := m.Membership.Invite.Hash(), m.ID()
	return digest.Sum("member's terms", invite[:], id[:])
}

// order returns the sort key among the members of one seat. Anyone can strip a member's name, so the copy that has
// the name comes first.
func (m Member) order() []byte {
	terms := m.terms()
	if m.Membership.Name == (network.Name{}) {
		return append(terms[:], 1)
	}
	return append(terms[:], 0)
}

// Digest is equal for two states of one invite if neither adds to the other. Only an invite key is expected to
// sign a seat twice. So the digest of a member whom the root key invited leaves the member out, and stays what
// existing stores have.
func (s InviteState) Digest() digest.Hash {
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
	if s.Member != nil && s.Member.Membership.Signed().Inviter != "" {
		return digest.Sum("standing", s.Serial[:], has[:], s.Member.order())
	}
	return digest.Sum("standing", s.Serial[:], has[:])
}

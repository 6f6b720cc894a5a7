package network

import (
	"baton/internal/core/codec"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/signed"
)

// A Name is what the network admitted a user as. The invite, which relays see in
// every offer, has only its hash.
type Name struct {
	_    struct{} `cbor:",toarray"`
	Salt digest.Hash
	Text string
}

// NewName returns the name for the invite of bearer.
func NewName(text string, bearer *identity.Key) Name {
	return Name{Salt: bearer.Derive("name salt"), Text: text}
}

// Hash returns what an invite says of n. That of no name is zero.
func (n Name) Hash() digest.Hash {
	if n == (Name{}) {
		return digest.Hash{}
	}
	return digest.Sum("name", n.Salt[:], []byte(n.Text))
}

// CheckName reports whether the invite was signed for name.
func (i Invite) CheckName(name Name) error {
	if name.Hash() != i.NameHash || i.Inviter != "" && name != (Name{}) && !(Inviter{Name: i.Inviter}).gave(name.Text) {
		return fault.Integrity.Errorf("the name is not the one that the invite was signed for")
	}
	return nil
}

// Unnamed returns m as relays may see it.
func (m Membership) Unnamed() Membership { return Membership{Invite: m.Invite, Claim: m.Claim} }

type (
	unnamedMembership struct {
		_             struct{} `cbor:",toarray"`
		Invite, Claim signed.Message
	}
	namedMembership Membership // without the methods below
)

// MarshalCBOR encodes m as in format 1, unless it has a name.
func (m Membership) MarshalCBOR() ([]byte, error) {
	if m.Name == (Name{}) {
		return codec.Encode(unnamedMembership{Invite: m.Invite, Claim: m.Claim}), nil
	}
	return codec.Encode(namedMembership(m)), nil
}

// UnmarshalCBOR decodes a membership with a name or without.
func (m *Membership) UnmarshalCBOR(data []byte) error {
	return codec.DecodeEither(data, (*namedMembership)(m), func(old unnamedMembership) namedMembership {
		return namedMembership{Invite: old.Invite, Claim: old.Claim}
	})
}

type (
	unnamedToken struct {
		_       struct{} `cbor:",toarray"`
		Network *Network
		Invite  signed.Message
		Bearer  identity.Seed
	}
	namedToken Token // without the methods below
)

// MarshalCBOR encodes t as in format 1, unless it has a name.
func (t Token) MarshalCBOR() ([]byte, error) {
	if t.Name == "" {
		return codec.Encode(unnamedToken{Network: t.Network, Invite: t.Invite, Bearer: t.Bearer}), nil
	}
	return codec.Encode(namedToken(t)), nil
}

// UnmarshalCBOR decodes a token with a name or without.
func (t *Token) UnmarshalCBOR(data []byte) error {
	return codec.DecodeEither(data, (*namedToken)(t), func(old unnamedToken) namedToken {
		return namedToken{Network: old.Network, Invite: old.Invite, Bearer: old.Bearer}
	})
}

func (t Token) name() Name {
	if t.Name == "" {
		return Name{}
	}
	return NewName(t.Name, identity.FromSeed(t.Bearer))
}

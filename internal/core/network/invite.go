package network

import (
	"time"

	"baton/internal/core/codec"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/signed"
)

// A Role is what an invite admits its holder as.
type Role string

// The roles.
const (
	User  Role = "user"
	Relay Role = "relay"
)

// A Serial names one invite. Quotas go by it, because a member can choose its key
// but not its serial.
type Serial [16]byte

// An Invite is signed by its issuer. One of format 1 has no issuer, name or expiry,
// and is signed by the first root key.
type Invite struct {
	Role      Role        `cbor:"1,keyasint,omitzero"`
	Serial    Serial      `cbor:"2,keyasint,omitzero"`
	Bearer    identity.ID `cbor:"3,keyasint,omitzero"` // a one-time key, whose secret only the invited party gets
	Quota     int64       `cbor:"4,keyasint,omitzero"` // a user's package bytes in the network at once; 0 is no limit
	Volunteer string      `cbor:"5,keyasint,omitzero"` // who runs a relay
	Region    string      `cbor:"6,keyasint,omitzero"` // where
	Issuer    identity.ID `cbor:"7,keyasint,omitzero"`
	NameHash  digest.Hash `cbor:"8,keyasint,omitzero"` // of a user's [Name]
	Expires   int64       `cbor:"9,keyasint,omitzero"` // in Unix seconds, unless it is spent by then; 0 is never
	// An invite with Seats admits that many members. They take the seats of Serial, starting at First.
	First   int    `cbor:"10,keyasint,omitzero"`
	Seats   int    `cbor:"11,keyasint,omitzero"`
	Apart   bool   `cbor:"12,keyasint,omitzero"` // the issuer vouches that each seat is another volunteer's
	Inviter string `cbor:"13,keyasint,omitzero"` // the issuer's name, unless it is the root key
}

type invite1 struct {
	_         struct{} `cbor:",toarray"`
	Role      Role
	Serial    Serial
	Bearer    identity.ID
	Quota     int64
	Volunteer string
	Region    string
}

// invite2 is an [Invite] without its methods.
type invite2 Invite

func (i Invite) isFormat1() bool {
	return i.Issuer == identity.ID{} && i.NameHash == digest.Hash{} && i.Expires == 0 && i.Seats == 0
}

// MarshalCBOR encodes i in its format.
func (i Invite) MarshalCBOR() ([]byte, error) {
	if i.isFormat1() {
		return codec.Encode(invite1{Role: i.Role, Serial: i.Serial, Bearer: i.Bearer, Quota: i.Quota, Volunteer: i.Volunteer, Region: i.Region}), nil
	}
	return codec.Encode(invite2(i)), nil
}

// UnmarshalCBOR decodes an invite of either format.
func (i *Invite) UnmarshalCBOR(data []byte) error {
	return codec.DecodeEither(data, (*invite2)(i), func(old invite1) invite2 {
		return invite2{Role: old.Role, Serial: old.Serial, Bearer: old.Bearer, Quota: old.Quota, Volunteer: old.Volunteer, Region: old.Region}
	})
}

// Expired reports whether it is too late to spend i. now must come from a record node's clock.
func (i Invite) Expired(now time.Time) bool { return i.Expires != 0 && now.Unix() >= i.Expires }

func (i Invite) issuer(n *Network) identity.ID {
	if i.isFormat1() {
		return n.ID
	}
	return i.Issuer
}

// openInvite returns the terms in m, if their issuer signed them and could give them in some epoch.
func openInvite(m signed.Message, n *Network) (Invite, error) {
	invite, err := signed.Open[Invite](m, n.ID)
	switch {
	case err != nil:
		return Invite{}, err
	case m.Author.ID() != invite.issuer(n):
		return Invite{}, fault.Integrity.Errorf("the invite is not signed by the issuer that it names")
	case !n.Ever(func(n *Network) bool { return n.MayInvite(invite) }):
		return Invite{}, fault.Integrity.Errorf("the invite is signed by %s, which may not give such invites", m.Author.ID().Short())
	}
	return invite, nil
}

// Kind implements [signed.Body].
func (Invite) Kind() signed.Kind { return "invite" }

// A Membership shows that an identity was invited. Whoever sees it can't use the
// invite for another identity.
type Membership struct {
	Invite signed.Message `cbor:"1,keyasint"`
	Claim  signed.Message `cbor:"2,keyasint"`
	Name   Name           `cbor:"3,keyasint"` // may be left out: see [Membership.Unnamed]
}

package statement

import (
	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
)

// A Revoke undoes the namings of some recipients, in statements up to Seq. From format 2 on it lists only one
// recipient. It also withdraws a [Recipients] on which the vote split.
type Revoke struct {
	Delivery delivery.ID             `cbor:"1,keyasint"`
	Seq      int                     `cbor:"2,keyasint"`
	Time     int64                   `cbor:"3,keyasint"`
	Revoked  codec.List[identity.ID] `cbor:"4,keyasint"`
	Meant    Meant                   `cbor:"5,keyasint,omitzero"` // from format 3 on
}

// Meant says whether a revocation is of a recipient's house, where the revoked keys alone would mislead.
type Meant struct {
	// OnlyPeople says that the house is not meant, although its team or link is left with nobody.
	OnlyPeople bool `cbor:"1,keyasint,omitzero"`
	// WholeTeam says that the team is meant, although only one person is revoked.
	WholeTeam bool `cbor:"2,keyasint,omitzero"`
}

type (
	plainRevoke struct {
		_        struct{} `cbor:",toarray"`
		Delivery delivery.ID
		Seq      int
		Time     int64
		Revoked  codec.List[identity.ID]
	}
	fullRevoke Revoke // without the methods below
)

// MarshalCBOR encodes r as an array while Meant is zero.
func (r Revoke) MarshalCBOR() ([]byte, error) {
	if r.Meant == (Meant{}) {
		return codec.Encode(plainRevoke{Delivery: r.Delivery, Seq: r.Seq, Time: r.Time, Revoked: r.Revoked}), nil
	}
	return codec.Encode(fullRevoke(r)), nil
}

// UnmarshalCBOR decodes a revocation of either form.
func (r *Revoke) UnmarshalCBOR(data []byte) error {
	return codec.DecodeEither(data, (*fullRevoke)(r), func(old plainRevoke) fullRevoke {
		return fullRevoke{Delivery: old.Delivery, Seq: old.Seq, Time: old.Time, Revoked: old.Revoked}
	})
}

package statement

import (
	"cmp"
	"time"

	"baton/internal/core/codec"
	"baton/internal/core/digest"
	"baton/internal/core/geometry"
	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/core/signed"
)

// A Format is the version of the rules that a delivery follows. The offer states it, and it never changes.
type Format int

// The formats. No new offer of [Format1] is admitted.
const (
	Format1 Format = 1
	Format2 Format = 2
)

// An Offer opens a delivery, and its hash is the delivery's id. It takes
// effect with a quorum of votes.
type Offer struct {
	Format     Format             `cbor:"0,keyasint"`          // an offer that is signed with none is of [Format2]
	Salt       digest.Hash        `cbor:"1,keyasint,omitzero"` // random; the package key derives from it and the sender's secret
	Geometry   geometry.Geometry  `cbor:"2,keyasint,omitzero"`
	Copies     int                `cbor:"3,keyasint,omitzero"`
	PackageKey digest.Hash        `cbor:"4,keyasint,omitzero"` // commitment
	ListingKey digest.Hash        `cbor:"5,keyasint,omitzero"` // commitment
	Expires    time.Duration      `cbor:"6,keyasint,omitzero"` // from the handoff; 0 is never
	Keep       time.Duration      `cbor:"7,keyasint,omitzero"` // after the last recipient signs
	Time       int64              `cbor:"8,keyasint,omitzero"` // Unix milliseconds by the author's clock, here and below: shown, never trusted
	Member     network.Membership `cbor:"9,keyasint"`
	Holders    roster.Filter      `cbor:"10,keyasint,omitzero"`
	Epoch      Epoch              `cbor:"12,keyasint,omitzero"` // the newest that the sender knew
}

// Kind implements [signed.Body].
func (Offer) Kind() signed.Kind { return "offer" }

type offer1 struct {
	_          struct{} `cbor:",toarray"`
	Salt       digest.Hash
	Geometry   geometry.Geometry
	Copies     int
	PackageKey digest.Hash
	ListingKey digest.Hash
	Expires    time.Duration
	Keep       time.Duration
	Time       int64
	Member     network.Membership
}

// offer2 is an [Offer] without its methods.
type offer2 Offer

// MarshalCBOR encodes o in its format.
func (o Offer) MarshalCBOR() ([]byte, error) {
	if o.Format == Format1 {
		return codec.Encode(offer1{
			Salt: o.Salt, Geometry: o.Geometry, Copies: o.Copies, PackageKey: o.PackageKey, ListingKey: o.ListingKey,
			Expires: o.Expires, Keep: o.Keep, Time: o.Time, Member: o.Member,
		}), nil
	}
	o.Format = cmp.Or(o.Format, Format2)
	return codec.Encode(offer2(o)), nil
}

// UnmarshalCBOR decodes an offer of either format.
func (o *Offer) UnmarshalCBOR(data []byte) error {
	return codec.DecodeEither(data, (*offer2)(o), func(old offer1) offer2 {
		return offer2{
			Format: Format1, Salt: old.Salt, Geometry: old.Geometry, Copies: old.Copies, PackageKey: old.PackageKey,
			ListingKey: old.ListingKey, Expires: old.Expires, Keep: old.Keep, Time: old.Time, Member: old.Member,
		}
	})
}

package statement

import (
	"cmp"
	"time"

	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/geometry"
	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/core/signed"
)

// A Format is a [delivery.Format].
type Format = delivery.Format

// The formats.
const (
	Format1 = delivery.Format1
	Format2 = delivery.Format2
	Format3 = delivery.Format3
)

// MaxRankings bounds [Offer.Rankings], and so a delivery's holders.
const MaxRankings = 3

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
	// Rankings is how many rankings of the volunteers each column has, which the stripes use in turn. Before
	// [Format3] it is 0, and each lot has its own.
	Rankings int `cbor:"13,keyasint,omitzero"`
	// Urgent asks the recipients' queues to fetch it first. It is an optional field.
	Urgent bool `cbor:"-"`
}

// checkFormat reports whether this program knows o's format, and o keeps to it.
func (o Offer) checkFormat() error {
	switch {
	case o.Format < Format1 || o.Format > delivery.NewestFormat:
		return fault.Integrity.Errorf("an offer of format %d; this program reads formats 1 to %d", o.Format, delivery.NewestFormat)
	case o.Format < Format3 && o.Rankings != 0:
		return fault.Integrity.Errorf("an offer of format %d states no rankings", o.Format)
	case o.Format >= Format3 && (o.Rankings < 1 || o.Rankings > MaxRankings):
		return fault.Integrity.Errorf("an offer states 1 to %d rankings for a column, not %d", MaxRankings, o.Rankings)
	}
	return nil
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

// UnmarshalCBOR decodes an offer of any format.
func (o *Offer) UnmarshalCBOR(data []byte) error {
	return codec.DecodeEither(data, (*offer2)(o), func(old offer1) offer2 {
		return offer2{
			Format: Format1, Salt: old.Salt, Geometry: old.Geometry, Copies: old.Copies, PackageKey: old.PackageKey,
			ListingKey: old.ListingKey, Expires: old.Expires, Keep: old.Keep, Time: old.Time, Member: old.Member,
		}
	})
}

package statement

import (
	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/signed"
)

// MaxEarlier is the most earlier versions that a [Version] lists.
const MaxEarlier = 32

// A Version says that a delivery takes the place of another of its sender's. It takes effect with a
// quorum of votes, before the seal. It is no part of the offer, so relays need not know of it.
type Version struct {
	Delivery delivery.ID `cbor:"1,keyasint"`
	Replaces delivery.ID `cbor:"2,keyasint"`
	Number   int         `cbor:"3,keyasint"` // the first version, which has no such statement, is 1
	// Earlier are the versions before it, the latest first. Some may have been cancelled, so Replaces need not be the first.
	Earlier codec.List[delivery.ID] `cbor:"4,keyasint"`
	Patch   *Patch                  `cbor:"5,keyasint,omitempty"` // nil if the delivery carries all of its files
}

// A Replacement says that a later version has been handed off. It takes effect with a
// quorum of votes, also after the release, and changes no state.
type Replacement struct {
	Delivery delivery.ID `cbor:"1,keyasint"`
	Seq      int         `cbor:"2,keyasint"`
	By       delivery.ID `cbor:"3,keyasint"`
	Time     int64       `cbor:"4,keyasint,omitzero"` // that of the later version's certificate
}

// Kind implements [signed.Body].
func (Version) Kind() signed.Kind { return "version" }

// Kind implements [signed.Body].
func (Replacement) Kind() signed.Kind { return "replacement" }

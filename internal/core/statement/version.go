package statement

import (
	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/roster"
	"baton/internal/core/signed"
)

// The limits of a [Version].
const (
	MaxEarlier = 32
	MaxLenders = 8
)

// A Version says that a delivery follows others of its sender's. It takes effect with a quorum of votes,
// together with the first namings. It is not part of the offer, so that relays need know nothing of it.
type Version struct {
	Delivery delivery.ID             `cbor:"1,keyasint"`
	Seq      int                     `cbor:"2,keyasint"`
	Earlier  codec.List[delivery.ID] `cbor:"3,keyasint"` // the one that it replaces, and then those before

	// The rest is for a patch, which carries only what its lenders lack.
	Bytes   int64                   `cbor:"4,keyasint,omitzero"` // of all its files
	Lenders codec.List[delivery.ID] `cbor:"5,keyasint,omitempty"`
	Loans   digest.Hash             `cbor:"6,keyasint,omitzero"` // attachment: an encoded [Lender] for each
}

// A Lender is what a patch's recipient needs to fetch from an earlier delivery, whose record it may not be able to read.
type Lender struct {
	Grant    Grant           `cbor:"1,keyasint"`
	LotRoots []byte          `cbor:"2,keyasint"`
	Holders  roster.Filter   `cbor:"3,keyasint,omitzero"`
	Lots     delivery.LotSet `cbor:"4,keyasint"` // those with borrowed pieces
	// Partly says that some of those pieces also hold bytes that the patch lacks. It may then name only those whom the lender does.
	Partly bool `cbor:"5,keyasint,omitzero"`
}

// A Loan keeps a delivery from its release until the patch that borrows from it is
// released, however it ends itself. It takes effect with a quorum of votes.
type Loan struct {
	Delivery delivery.ID `cbor:"1,keyasint"`
	Seq      int         `cbor:"2,keyasint"`
	To       delivery.ID `cbor:"3,keyasint"`
}

// A Replacement says that a later version has been handed off. It takes effect with a
// quorum of votes, also after the release, and changes no state.
type Replacement struct {
	Delivery delivery.ID `cbor:"1,keyasint"`
	Seq      int         `cbor:"2,keyasint"`
	By       delivery.ID `cbor:"3,keyasint"`
}

// An Expiry is a record node's word that a delivery's time is up, though a [Loan] keeps
// its data. A quorum of them ends it for its recipients.
type Expiry struct {
	Delivery delivery.ID `cbor:"1,keyasint"`
	Epoch    Epoch       `cbor:"2,keyasint,omitzero"`
}

// Kind implements [signed.Body].
func (Version) Kind() signed.Kind { return "version" }

// Kind implements [signed.Body].
func (Loan) Kind() signed.Kind { return "loan" }

// Kind implements [signed.Body].
func (Replacement) Kind() signed.Kind { return "replacement" }

// Kind implements [signed.Body].
func (Expiry) Kind() signed.Kind { return "expiry" }

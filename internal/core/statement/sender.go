// Package statement defines what senders, recipients and record nodes sign
// about a delivery. A delivery's record is a growing set of these.
//
// Bulky or restricted data is an attachment: a statement holds only its hash.
package statement

import (
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/roster"
	"baton/internal/core/signed"
)

// The limits of a delivery.
const (
	MaxRecipients = 1000
	MaxCopies     = 16
)

// AttachmentHash returns the hash by which a statement names an attachment.
func AttachmentHash(attachment []byte) digest.Hash { return digest.Sum("attachment", attachment) }

// A Seal gives a delivery its root. It takes effect with a quorum of votes, and
// a node votes for one seal per offer.
type Seal struct {
	_        struct{} `cbor:",toarray"`
	Delivery delivery.ID
	Seq      int
	Root     digest.Hash
	LotRoots digest.Hash // attachment: digest.Join of all lot roots
}

// A Certificate is the handoff: one roll call showed enough holders for every
// lot. It takes effect with a quorum of votes.
type Certificate struct {
	_        struct{} `cbor:",toarray"`
	Delivery delivery.ID
	Seq      int
	Time     int64
	Root     digest.Hash
	Receipts digest.Hash // attachment: an encoded custody.RollCall
}

// Terms replaces the Expires and Keep of an offer of format 1. It takes effect
// with a quorum of votes.
type Terms struct {
	_        struct{} `cbor:",toarray"`
	Delivery delivery.ID
	Seq      int
	Time     int64
	Expires  time.Duration
	Keep     time.Duration
}

// An Amendment changes some terms of an offer of format 2, and leaves the others as they are. It takes effect with
// a quorum of votes.
type Amendment struct {
	Delivery delivery.ID `cbor:"1,keyasint"`
	Seq      int         `cbor:"2,keyasint"`
	// Expires counts from when this is on record, or from the handoff if that is later. 0 is never.
	Expires *time.Duration `cbor:"3,keyasint,omitzero"`
	Keep    *time.Duration `cbor:"4,keyasint,omitzero"`
	Holders roster.Filter  `cbor:"5,keyasint,omitzero"` // to add to the offer's
}

// A Cancellation ends a delivery of format 2, and withdraws a [Certificate] on which
// the vote split. It takes effect with a quorum of votes, so no one node can accept
// it from a sender whose invite is withdrawn.
type Cancellation struct {
	Delivery delivery.ID `cbor:"1,keyasint"`
	Seq      int         `cbor:"2,keyasint"`
}

// Cancelling returns the statement that cancels the delivery.
func (a *Admitted) Cancelling(seq int, claimed time.Time) signed.Body {
	if a.Format == Format1 {
		return Cancel{Delivery: a.ID, Seq: seq, Time: claimed.UnixMilli()}
	}
	return Cancellation{Delivery: a.ID, Seq: seq}
}

// A Cancel is the [Cancellation] of format 1. It needs no votes.
type Cancel struct {
	_        struct{} `cbor:",toarray"`
	Delivery delivery.ID
	Seq      int
	Time     int64
}

// Kind implements [signed.Body].
func (Seal) Kind() signed.Kind { return "seal" }

// Kind implements [signed.Body].
func (Certificate) Kind() signed.Kind { return "certificate" }

// Kind implements [signed.Body].
func (Terms) Kind() signed.Kind { return "terms" }

// Kind implements [signed.Body].
func (Amendment) Kind() signed.Kind { return "amendment" }

// Kind implements [signed.Body].
func (Revoke) Kind() signed.Kind { return "revoke" }

// Kind implements [signed.Body].
func (Cancel) Kind() signed.Kind { return "cancel" }

// Kind implements [signed.Body].
func (Cancellation) Kind() signed.Kind { return "cancellation" }

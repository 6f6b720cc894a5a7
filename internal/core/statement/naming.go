package statement

import (
	"time"

	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/signed"
)

// Recipients is a naming: it adds recipients, at the send or later. In format 2 it names only one recipient, so
// that it can be shown without the others. It takes effect with a quorum of votes.
type Recipients struct {
	Delivery delivery.ID           `cbor:"1,keyasint"`
	Seq      int                   `cbor:"2,keyasint"` // the sender numbers its statements after the offer, from 1
	Time     int64                 `cbor:"3,keyasint,omitzero"`
	Named    codec.List[Recipient] `cbor:"4,keyasint"`

	// The remaining fields exist only in format 2.
	Team   string              `cbor:"5,keyasint,omitzero"` // any recipient who is named with this team signs for all of it
	Link   string              `cbor:"6,keyasint,omitzero"` // the sender's name for a link, whose key is named
	From   network.Name        `cbor:"7,keyasint,omitzero"` // the sender's, which its offer hides
	Member *network.Membership `cbor:"8,keyasint,omitzero"` // the recipient's, for the name in it
	// Lapse is how long a link can be claimed, from the handoff or from Time if that is later. Zero means forever.
	// Lapse limits access, so it is not an optional field: a node that does not know it refuses the naming.
	Lapse time.Duration `cbor:"9,keyasint,omitzero"`
	// LenderTicket is the signature on a [Ticket] for the delivery that a patch borrows from.
	LenderTicket identity.Signature `cbor:"10,keyasint,omitzero"`
	// Page is the address of the page on which the signer lets a browser use the link. It is an optional field.
	Page string `cbor:"-"`
}

// A Recipient is one entry of [Recipients].
type Recipient struct {
	_          struct{} `cbor:",toarray"`
	ID         identity.ID
	Ticket     identity.Signature // the sender's, on a [Ticket]
	PackageKey digest.Hash        // attachment: the wrapped package key
	ListingKey digest.Hash        // attachment: the wrapped listing key
}

// Plain reports whether r has only the fields of format 1.
func (r Recipients) Plain() bool {
	return r.Team == "" && r.Link == "" && r.From == network.Name{} && r.Member == nil && r.Lapse == 0 && r.LenderTicket == identity.Signature{}
}

type (
	plainRecipients struct {
		_        struct{} `cbor:",toarray"`
		Delivery delivery.ID
		Seq      int
		Time     int64
		Named    codec.List[Recipient]
	}
	fullRecipients Recipients // without the methods below
)

// MarshalCBOR encodes r as an array if it is [Recipients.Plain].
func (r Recipients) MarshalCBOR() ([]byte, error) {
	if r.Plain() {
		return codec.Encode(plainRecipients{Delivery: r.Delivery, Seq: r.Seq, Time: r.Time, Named: r.Named}), nil
	}
	return codec.Encode(fullRecipients(r)), nil
}

// UnmarshalCBOR decodes a naming of either form.
func (r *Recipients) UnmarshalCBOR(data []byte) error {
	return codec.DecodeEither(data, (*fullRecipients)(r), func(old plainRecipients) fullRecipients {
		return fullRecipients{Delivery: old.Delivery, Seq: old.Seq, Time: old.Time, Named: old.Named}
	})
}

// A LinkClaim is signed by a link's key, and takes effect with a quorum of votes.
// One that is not Final is a bid, which only binds the nodes that hold it to vote
// for no other owner. A final one makes Owner the recipient, for good.
type LinkClaim struct {
	Delivery delivery.ID         `cbor:"1,keyasint"`
	Round    int                 `cbor:"2,keyasint"`          // from 1; a higher round gets past a split vote
	Owner    identity.Public     `cbor:"3,keyasint"`          // in full, so that the next delivery needs no link
	Member   *network.Membership `cbor:"4,keyasint,omitzero"` // the owner's, if it has a name
	Final    bool                `cbor:"5,keyasint,omitzero"`
	// Browser is the owner's word that its key is kept by a web page. It is an optional field.
	Browser bool `cbor:"-"`
}

// OwnerID returns the id of the home that is to own the link.
func (c LinkClaim) OwnerID() identity.ID { return c.Owner.Card().ID() }

// Kind implements [signed.Body].
func (Recipients) Kind() signed.Kind { return "recipients" }

// Kind implements [signed.Body].
func (LinkClaim) Kind() signed.Kind { return "link-claim" }

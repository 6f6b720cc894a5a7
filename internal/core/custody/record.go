// Package custody is how a relay says what it holds, and how others check it.
package custody

import (
	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/merkle"
	"baton/internal/core/roster"
	"baton/internal/core/signed"
)

// A Nonce makes an answer fresh.
type Nonce [16]byte

// A Record is a relay's one cumulative statement on a delivery: it has checked
// and synced these lots. It is both custody receipt and provider record.
type Record struct {
	_        struct{} `cbor:",toarray"`
	Delivery delivery.ID
	Boot     roster.Boot
	Seq      uint64 // the relay's counter, as of a moment since the last change of Lots; see [roster.Boot]
	Lots     delivery.LotSet
	Roots    digest.Hash // merkle.Subset of Lots
	Nonce    Nonce       // the asker's, or zero in an announcement
}

// Kind implements [signed.Body].
func (Record) Kind() signed.Kind { return "custody" }

// Open verifies a relay's record on a delivery that has the given number of lots.
func Open(m signed.Message, network identity.ID, id delivery.ID, lots int) (Record, error) {
	record, err := signed.Open[Record](m, network)
	if err == nil && !record.IsOf(id, lots) {
		return Record{}, fault.Integrity.Errorf("relay %s signed for lots that are not of delivery %s", m.Author.ID().Short(), id.Short())
	}
	return record, err
}

// IsOf reports whether r is on a delivery that has the given number of lots.
func (r Record) IsOf(id delivery.ID, lots int) bool { return r.Delivery == id && r.Lots.Below(lots) }

// Stands reports whether r still counts, given the boot that the roster lists for its relay.
func (r Record) Stands(listed roster.Boot) bool { return listed.Upholds(r.Boot, r.Seq) }

// Binds reports whether an opened record is for the lots with these roots.
func (r Record) Binds(lotRoots []digest.Hash) bool {
	return r.Roots == merkle.Subset(r.Delivery, r.Lots, func(lot int) digest.Hash { return lotRoots[lot] })
}

// A RollCall is the attachment of a certificate: the answers to one nonce.
type RollCall struct {
	Nonce      Nonce                 `cbor:"1,keyasint,omitzero"`
	Receipts   codec.List[Receipt]   `cbor:"2,keyasint,omitempty"`
	Share      int                   `cbor:"3,keyasint,omitzero"`  // most lots of a stripe for which one volunteer counts; see placement.Credit
	Placements codec.List[Placement] `cbor:"4,keyasint,omitempty"` // for the relays of the receipts; none in format 1
}

type rollCall1 struct {
	_        struct{} `cbor:",toarray"`
	Nonce    Nonce
	Receipts codec.List[Receipt]
	Share    int
}

// rollCall2 is a [RollCall] without its methods.
type rollCall2 RollCall

// MarshalCBOR encodes a roll call with no placements as format 1 does.
func (c RollCall) MarshalCBOR() ([]byte, error) {
	if len(c.Placements) == 0 {
		return codec.Encode(rollCall1{Nonce: c.Nonce, Receipts: c.Receipts, Share: c.Share}), nil
	}
	return codec.Encode(rollCall2(c)), nil
}

// UnmarshalCBOR decodes a roll call of either format.
func (c *RollCall) UnmarshalCBOR(data []byte) error {
	return codec.DecodeEither(data, (*rollCall2)(c), func(old rollCall1) rollCall2 {
		return rollCall2{Nonce: old.Nonce, Receipts: old.Receipts, Share: old.Share}
	})
}

// A Receipt is a signed [Record], and where its relay was found.
type Receipt struct {
	_      struct{} `cbor:",toarray"`
	Addr   string
	Record signed.Message
}

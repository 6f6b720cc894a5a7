package wire

import (
	"fmt"

	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
)

// PiecePattern is the route of [PiecePath].
const PiecePattern = "/v2/piece/{delivery}/{lot}/{row}"

// PiecePath returns where a piece is put and got. The body is the sealed piece.
func PiecePath(id delivery.ID, lot, row int) string {
	return fmt.Sprintf("/v2/piece/%s/%d/%d", id, lot, row)
}

// PieceHeader is the HTTP header that carries, in base64, the [PutPiece] or
// [GetPiece] of a request and the [PieceVoucher] of a reply.
const PieceHeader = "Baton-Piece"

// A PutPiece goes with a piece from the sender.
type PutPiece struct {
	Signature identity.Signature // on statement.Piece
	Part      *Part              `cbor:",omitempty"` // only to a relay whose HoldReply offers it
}

// MaxParts bounds [Part.Of].
const MaxParts = 16

// A Part says that the body is one of some even parts of the piece, which the
// sender puts side by side. The reply to the last to arrive stands for the piece.
type Part struct {
	_         struct{} `cbor:",toarray"`
	Try       uint64   // the same in all parts of one put
	Index, Of int
}

// Valid reports whether p is within the limits.
func (p Part) Valid() bool { return 0 <= p.Index && p.Index < p.Of && p.Of <= MaxParts }

// Range returns where a valid part lies in a piece of size bytes.
func (p Part) Range(size int) (from, to int) {
	return size * p.Index / p.Of, size * (p.Index + 1) / p.Of
}

// A GetPiece asks for a piece, or for a range of it.
type GetPiece struct {
	Ticket   *identity.Signature `cbor:",omitempty"` // a recipient's
	Voucher  bool                `cbor:",omitempty"` // the asker lacks the lot's piece hashes
	Offset   int                 `cbor:",omitempty"`
	Length   int                 // 0, with Voucher, asks for the voucher alone
	Priority Priority            `cbor:",omitempty"` // a relay's; a recipient's is always Receiving
}

// A PieceVoucher is what a piece can be checked against: the head of a lot that
// is signed for, or else the sender's signature on the piece.
type PieceVoucher struct {
	Head      *custody.Head       `cbor:",omitempty"`
	Signature *identity.Signature `cbor:",omitempty"`
}

// A Priority orders the work of a busy relay, highest first.
type Priority int

// The priorities.
const (
	Handoff    Priority = iota // holders filling a new lot
	Repair                     // a lot that is short
	Receiving                  // a recipient, or a sender that waits for a replacement
	Endangered                 // a lot close to loss
)

// Repairs reports whether work of priority p may use what a relay keeps for repair.
func (p Priority) Repairs() bool { return p == Repair || p == Endangered }

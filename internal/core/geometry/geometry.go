// Package geometry cuts a package into pieces, rows, stripes and lots.
//
// The plain stream is the listing, zeros up to a whole piece, the contents,
// and zeros up to a whole row. So all pieces of a delivery have one size. A row
// is Data consecutive pieces and Parity parity pieces. A stripe is a run of
// rows, and a lot is one column of a stripe.
package geometry

import (
	"fmt"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
)

// The limits of the format.
const (
	Align           = 4096 // plain pieces are a multiple of this, so disks can write them directly
	Overhead        = 28   // nonce and tag that encryption adds to a piece
	NonceBytes      = 12   // the part of the overhead that comes before the ciphertext
	MaxPieceBytes   = 4 << 20
	MaxWidth        = 160
	MaxContentBytes = 16_000_000_000_000
	MaxListingBytes = 1 << 30
)

// BandRows is the number of rows in a band. A band's pieces lie together in a lot's file, and a recipient fetches
// them from one holder if it can. A spinning disk reads a band in about three times what a seek takes, and a
// user's cache holds one band of every lot.
const BandRows = 4

// A Geometry says how one package is cut up. It is written in the offer. All methods but Validate need a valid one.
type Geometry struct {
	_            struct{} `cbor:",toarray"`
	ListingBytes int64
	ContentBytes int64
	PieceBytes   int // of plaintext
	Data         int // data lots in a stripe
	Parity       int // parity lots in a stripe
	StripeRows   int // most rows in a stripe
}

// Validate reports whether g lies within the format's limits.
func (g Geometry) Validate() error {
	if g.ContentBytes > MaxContentBytes {
		return fault.Local.Errorf("the package has %d bytes; the limit is 16 TB", g.ContentBytes)
	}
	ok := within(g.ListingBytes, 1, MaxListingBytes) && g.ContentBytes >= 0 &&
		within(g.PieceBytes, Align, MaxPieceBytes) && g.PieceBytes%Align == 0 &&
		within(g.Data, 1, MaxWidth) && within(g.Parity, 1, MaxWidth-g.Data) &&
		within(g.StripeRows, 1, delivery.MaxRows) && g.Lots() <= delivery.MaxLots
	if !ok {
		return fault.Integrity.Errorf("geometry outside the format's limits: %s", g)
	}
	return nil
}

func (g Geometry) String() string {
	return fmt.Sprintf("%d+%d bytes in pieces of %d, stripes of %d+%d lots and %d rows",
		g.ListingBytes, g.ContentBytes, g.PieceBytes, g.Data, g.Parity, g.StripeRows)
}

// SealedBytes returns the size of every piece as relays hold it.
func (g Geometry) SealedBytes() int { return g.PieceBytes + Overhead }

// Width returns the lots in a stripe.
func (g Geometry) Width() int { return g.Data + g.Parity }

// ListingPieces returns how many leading pieces hold the listing.
func (g Geometry) ListingPieces() int { return int(divUp(g.ListingBytes, int64(g.PieceBytes))) }

// Pieces returns how many data pieces hold listing or contents. Later ones
// only pad the last row.
func (g Geometry) Pieces() int {
	return g.ListingPieces() + int(divUp(g.ContentBytes, int64(g.PieceBytes)))
}

// Rows returns the rows of all stripes.
func (g Geometry) Rows() int { return divUp(g.Pieces(), g.Data) }

// Stripes returns the number of stripes.
func (g Geometry) Stripes() int { return divUp(g.Rows(), g.StripeRows) }

// Lots returns the number of lots, parity included.
func (g Geometry) Lots() int { return g.Stripes() * g.Width() }

// FirstRow returns the package row at which stripe starts. Rows are spread
// evenly over the stripes; FirstRow(Stripes()) is Rows().
func (g Geometry) FirstRow(stripe int) int { return stripe * g.Rows() / g.Stripes() }

// RowsIn returns the rows of stripe, which is the pieces in each of its lots.
func (g Geometry) RowsIn(stripe int) int { return g.FirstRow(stripe+1) - g.FirstRow(stripe) }

// Lot returns the index of the lot that is column of stripe. Parity comes last.
func (g Geometry) Lot(stripe, column int) int { return stripe*g.Width() + column }

// Stripe returns the stripe of lot.
func (g Geometry) Stripe(lot int) int { return lot / g.Width() }

// Column returns lot's place in its stripe.
func (g Geometry) Column(lot int) int { return lot % g.Width() }

// LotRows returns the pieces in lot.
func (g Geometry) LotRows(lot int) int { return g.RowsIn(g.Stripe(lot)) }

// LotBytes returns the ciphertext in lot.
func (g Geometry) LotBytes(lot int) int64 { return int64(g.LotRows(lot)) * int64(g.SealedBytes()) }

// UploadBytes returns the ciphertext in one copy of every lot.
func (g Geometry) UploadBytes() int64 {
	return int64(g.Rows()) * int64(g.Width()) * int64(g.SealedBytes())
}

// HasPiece reports whether lot and row, which may come from a peer, name a piece.
func (g Geometry) HasPiece(lot, row int) bool {
	return within(lot, 0, g.Lots()-1) && within(row, 0, g.LotRows(lot)-1)
}

// Index returns the place in the plain stream of a data lot's piece. Wherever a row is given with a lot, it counts
// from the start of the lot's stripe.
func (g Geometry) Index(lot, row int) int {
	return (g.FirstRow(g.Stripe(lot))+row)*g.Data + g.Column(lot)
}

// Locate undoes [Geometry.Index].
func (g Geometry) Locate(index int) (lot, row int) {
	packageRow := index / g.Data
	stripe := ((packageRow+1)*g.Stripes() - 1) / g.Rows()
	return g.Lot(stripe, index%g.Data), packageRow - g.FirstRow(stripe)
}

// A Span says which bytes of the package a plain piece begins with. The rest of the piece is zeros.
type Span struct {
	Listing bool // Offset is in the listing, not in the contents
	Offset  int64
	Length  int // 0 for a piece that only pads
}

// Span returns what the data piece at index holds.
func (g Geometry) Span(index int) Span {
	span, total := Span{Listing: index < g.ListingPieces()}, g.ListingBytes
	if !span.Listing {
		index, total = index-g.ListingPieces(), g.ContentBytes
	}
	span.Offset = int64(index) * int64(g.PieceBytes)
	span.Length = int(max(0, min(total-span.Offset, int64(g.PieceBytes))))
	return span
}

func divUp[N int | int64](a, b N) N { return (a + b - 1) / b }

func within[N int | int64](n, low, high N) bool { return low <= n && n <= high }

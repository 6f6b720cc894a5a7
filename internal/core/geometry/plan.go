package geometry

import "baton/internal/core/delivery"

const (
	// A row of 1 MiB pieces is 70 MiB, so a client holds several rows at once.
	largestPiece = 1 << 20
	// Below this a piece costs more in requests and syncs than in bytes.
	smallestPiece = 88 << 10
	// Even so, a package of full width has leanRows rows, in pieces no smaller than leanPiece. It then needs less
	// padding, and relays build the parity of all rows but the last.
	leanRows, leanPiece = 3, 16 << 10

	fullData, fullParity = 64, 6

	// A package aims for this many stripes, so that repairing one lot takes a small share of the upload's time.
	stripesWanted   = 32
	leastStripeRows = 16

	// A small package has this many rows, in smaller pieces. Its last row then
	// travels on connections that are past slow start, and quickly. With the
	// choices below it still fits in one stripe.
	leastRows = 9

	// Plan tries this many row counts and numbers of data lots, and takes what is least
	// to upload. Fewer data lots are safer. They add parity, so only a package of one stripe gains by them.
	rowChoices, dataChoices = 8, 10
)

// Plan returns the geometry for a package.
func Plan(listingBytes, contentBytes int64) (Geometry, error) {
	g := Geometry{
		ListingBytes: listingBytes, ContentBytes: contentBytes,
		PieceBytes: largestPiece, Data: fullData, Parity: fullParity, StripeRows: delivery.MaxRows,
	}
	if err := g.Validate(); err != nil {
		return Geometry{}, err
	}
	if narrow := g.withPiece(smallestPiece); narrowParity(narrow.Pieces()) < fullParity {
		g.Data, g.Parity = narrow.Pieces(), narrowParity(narrow.Pieces())
		g = g.inRows(1)
	} else {
		g = g.leastPadded()
	}
	g.StripeRows = min(max(divUp(g.Rows(), stripesWanted), leastStripeRows), delivery.MaxRows)
	return g, nil
}

// narrowParity returns how many parity lots a one-stripe package with this many data lots needs, to be at least as
// safe as a 6 TB package in full stripes.
func narrowParity(data int) int {
	switch {
	case data <= 3:
		return 3
	case data <= 16:
		return 4
	case data <= 30:
		return 5
	default:
		return fullParity
	}
}

func (g Geometry) leastPadded() Geometry {
	first := max(g.Rows(), min(leastRows, g.withPiece(3*smallestPiece).Rows()), min(leanRows, g.withPiece(leanPiece).Rows()-1))
	best := g.inRows(first)
	for ; g.Data > fullData-dataChoices; g.Data-- {
		for rows := first; rows < first+rowChoices; rows++ {
			c := g.inRows(rows)
			large := c.PieceBytes >= smallestPiece || rows <= leanRows+1 && c.PieceBytes >= leanPiece
			if large && c.PieceBytes <= largestPiece && c.UploadBytes() < best.UploadBytes() && (c.Data == fullData || rows <= leastStripeRows) {
				best = c
			}
		}
	}
	return best
}

// inRows returns g with the smallest pieces that fit it in rows.
func (g Geometry) inRows(rows int) Geometry {
	least := divUp(g.ListingBytes+g.ContentBytes, int64(rows*g.Data))
	g = g.withPiece(int(divUp(least, Align)) * Align)
	for g.Rows() > rows {
		g.PieceBytes += Align
	}
	return g
}

func (g Geometry) withPiece(pieceBytes int) Geometry {
	g.PieceBytes = pieceBytes
	return g
}

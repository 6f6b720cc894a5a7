package geometry_test

import (
	"testing"

	"baton/internal/core/delivery"
	"baton/internal/core/geometry"
)

// A sender chooses the geometry, and every node computes with it.
func FuzzGeometry(f *testing.F) {
	f.Add(int64(100), int64(16e12), 4<<20, 64, 6, 256, 70, 3)
	f.Add(int64(1), int64(0), 4096, 1, 1, 1, 0, 0)
	f.Fuzz(func(t *testing.T, listing, content int64, piece, data, parity, rows, lot, row int) {
		g := geometry.Geometry{ListingBytes: listing, ContentBytes: content, PieceBytes: piece, Data: data, Parity: parity, StripeRows: rows}
		if g.Validate() != nil || !g.HasPiece(lot, row) {
			return
		}
		if g.LotRows(lot) > delivery.MaxRows || g.LotBytes(lot) <= 0 || g.UploadBytes() < content {
			t.Fatalf("%s has a lot of %d rows, and uploads %d bytes", g, g.LotRows(lot), g.UploadBytes())
		}
		if g.Column(lot) < g.Data {
			if l, r := g.Locate(g.Index(lot, row)); l != lot || r != row {
				t.Fatalf("in %s, row %d of lot %d is found at row %d of lot %d", g, row, lot, r, l)
			}
		}
	})
}

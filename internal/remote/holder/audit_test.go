package holder

import (
	"testing"

	"baton/internal/core/geometry"
	"baton/internal/core/merkle"
	"baton/internal/core/statement"
)

func TestAFullAuditLeavesOutOnlyAShortLastSlice(t *testing.T) {
	for _, c := range []struct {
		pieceBytes int
		full       bool
		slices     int
	}{{2 * merkle.SliceBytes, false, 3}, {2 * merkle.SliceBytes, true, 2}, {4096, true, 1}} {
		g := geometry.Geometry{ListingBytes: 1, ContentBytes: 1 << 20, PieceBytes: c.pieceBytes, Data: 2, Parity: 1, StripeRows: 4}
		auditor, seen := Auditor{Delivery: &statement.Admitted{Offer: statement.Offer{Geometry: g}}}, map[int]bool{}
		for range 200 {
			seen[auditor.spotIn(0, c.full).Slice] = true
		}
		if len(seen) != c.slices || seen[c.slices] {
			t.Errorf("%+v: the slices %v are audited", c, seen)
		}
	}
}

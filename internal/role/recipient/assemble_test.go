package recipient

import (
	"slices"
	"testing"

	"baton/internal/core/geometry"
)

func TestARoundOfShiftedPiecesFitsTheSpareRoom(t *testing.T) {
	const pieceBytes, pieces = 1 << 20, 500
	g := geometry.Geometry{PieceBytes: pieceBytes, ContentBytes: pieces * pieceBytes}
	for spare, want := range map[int64]int{0: roundPieces(g), 100 * pieceBytes: 50, 1 << 40: pieces} {
		a := &assembly{patching: &patching{transfer: &transfer{session: &session{geometry: g}}}, into: &site{spare: spare}, lacks: slices.Repeat([]lack{{shared: pieceBytes}}, pieces)}
		most := 0
		for a.nextRound() {
			most = max(most, a.to-a.from)
		}
		if most != want || a.to != pieces {
			t.Errorf("with %d bytes to spare, the rounds have up to %d pieces and end at %d, want up to %d", spare, most, a.to, want)
		}
	}
}

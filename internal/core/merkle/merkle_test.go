package merkle_test

import (
	"math/rand/v2"
	"testing"

	"lukechampine.com/blake3"

	"baton/internal/core/merkle"
)

func random(n int) []byte {
	data := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func TestSlicesProveThePieceHash(t *testing.T) {
	for _, size := range []int{4096 + 28, 16384, 16384 + 28, 131072 + 28} {
		piece := random(size)
		hash := merkle.Piece(piece)
		if hash != blake3.Sum256(piece) {
			t.Fatalf("size %d: the piece hash is not plain BLAKE3", size)
		}
		for slice := range merkle.Slices(size) {
			proof, got, err := merkle.ProveSlice(piece, slice)
			if err != nil || got != hash || !merkle.CheckSlice(proof, size, slice, hash) {
				t.Fatalf("size %d, slice %d: a true proof fails (%v)", size, slice, err)
			}
			if slice > 0 && merkle.CheckSlice(proof, size, slice-1, hash) || merkle.CheckSlice(proof[:len(proof)-1], size, slice, hash) {
				t.Fatalf("size %d, slice %d: the proof passes for another slice, or cut short", size, slice)
			}
			for _, at := range []int{0, 7, 8, len(proof) / 2, len(proof) - 1} {
				if proof[at]++; merkle.CheckSlice(proof, size, slice, hash) {
					t.Fatalf("size %d, slice %d: a change at %d passes", size, slice, at)
				}
				proof[at]--
			}
		}
	}
}

func BenchmarkPiece(b *testing.B) {
	piece := random(1<<20 + 28)
	b.SetBytes(int64(len(piece)))
	for b.Loop() {
		merkle.Piece(piece)
	}
}

package merkle

import (
	"slices"

	"lukechampine.com/blake3"

	"baton/internal/core/digest"
)

// A Stream is [Piece] for a piece that arrives in parts, each of which is hashed
// while it is still in the processor's cache.
type Stream struct{ hasher *blake3.Hasher }

// NewStream starts on a piece.
func NewStream() Stream { return Stream{blake3.New(digest.Size, nil)} }

// Add takes in the next part.
func (s Stream) Add(part []byte) {
	for feed := range slices.Chunk(part, feedBytes) {
		_, _ = s.hasher.Write(feed) // never fails
	}
}

// Sum returns the hash of all parts.
func (s Stream) Sum() digest.Hash { return sum(s.hasher, nil) }

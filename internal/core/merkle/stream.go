package merkle

import (
	"slices"
	"sync"

	"lukechampine.com/blake3"

	"baton/internal/core/digest"
)

// A Stream is [Piece] for a piece that arrives in parts, each of which is hashed
// while it is still in the processor's cache.
type Stream struct{ hasher *blake3.Hasher }

// A hasher holds 18 KB, which would be most of what a piece allocates.
var hashers = sync.Pool{New: func() any { return blake3.New(digest.Size, nil) }}

// NewStream starts on a piece.
func NewStream() Stream { return Stream{hashers.Get().(*blake3.Hasher)} }

// Add takes in the next part.
func (s *Stream) Add(part []byte) {
	for feed := range slices.Chunk(part, feedBytes) {
		_, _ = s.hasher.Write(feed) // never fails
	}
}

// Sum returns the hash of all parts, and ends the stream.
func (s *Stream) Sum() (hash digest.Hash) {
	s.hasher.Sum(hash[:0])
	s.hasher.Reset()
	hashers.Put(s.hasher)
	s.hasher = nil
	return hash
}

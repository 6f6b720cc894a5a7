package patch

import (
	"encoding/binary"
	"math/bits"

	"baton/internal/core/geometry"
	"baton/internal/core/opening"
)

const (
	// PrintBytes is the length of an encoded [Print].
	PrintBytes  = 16 + geometry.NonceBytes
	anchorBytes = 16
)

// A Print is a piece's fingerprint. It lets a sender recognize the plain bytes of a piece that it has sent, when
// it may no longer have them. A send computes the sum and the nonce anyway. The zero value fits no bytes.
type Print struct {
	Anchor uint64                    // hash of a few bytes in the middle, which is cheap enough to try at every offset
	Sum    uint64                    // see [opening.PieceSum]
	Nonce  [geometry.NonceBytes]byte // a keyed hash, which leaves no doubt
}

// PrintOf returns the print of a piece's part of the contents, without the nonce that sealing gives it.
func PrintOf(plain []byte) Print {
	p := Print{Sum: opening.PieceSum(plain)}
	if len(plain) >= 2*anchorBytes {
		p.Anchor = anchor(plain[len(plain)/2:])
	}
	return p
}

func anchor(data []byte) uint64 {
	high, low := bits.Mul64(binary.LittleEndian.Uint64(data)^0x9e3779b97f4a7c15, binary.LittleEndian.Uint64(data[8:anchorBytes])^0xc2b2ae3d27d4eb4f)
	return high ^ low
}

// An Index is the encoded prints of consecutive pieces.
type Index []byte

// NewIndex returns an index of so many zero prints.
func NewIndex(pieces int) Index { return make(Index, pieces*PrintBytes) }

// Fits reports whether x has a print for each data piece of a package, padding included.
func (x Index) Fits(g geometry.Geometry) bool { return len(x) == g.Rows()*g.Data*PrintBytes }

// At returns the nth print.
func (x Index) At(n int) Print {
	at := x[n*PrintBytes:]
	return Print{binary.BigEndian.Uint64(at), binary.BigEndian.Uint64(at[8:]), [geometry.NonceBytes]byte(at[16:])}
}

// Set replaces the nth print. Calls for different n may run concurrently.
func (x Index) Set(n int, p Print) {
	at := x[n*PrintBytes:]
	binary.BigEndian.PutUint64(at, p.Anchor)
	binary.BigEndian.PutUint64(at[8:], p.Sum)
	copy(at[16:], p.Nonce[:])
}

// Sums returns the Sum of each print from first up to end.
func (x Index) Sums(first, end int) []uint64 {
	sums := make([]uint64, end-first)
	for i := range sums {
		sums[i] = x.At(first + i).Sum
	}
	return sums
}

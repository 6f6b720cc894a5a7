// Package digest provides BLAKE3 hashes that are separated by purpose.
package digest

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"fmt"

	"lukechampine.com/blake3"
)

// Size is the length of a [Hash] in bytes.
const Size = 32

// A Hash is a BLAKE3 digest. Its text form is lower-case hex.
type Hash [Size]byte

// Sum hashes parts for one purpose. Every part is prefixed with its length, so
// two different calls never hash the same bytes.
func Sum(purpose string, parts ...[]byte) Hash {
	input := appendPart(make([]byte, 0, 256), []byte("baton/1 "+purpose))
	for _, part := range parts {
		input = appendPart(input, part)
	}
	return blake3.Sum256(input)
}

func appendPart(dst, part []byte) []byte {
	return append(binary.BigEndian.AppendUint64(dst, uint64(len(part))), part...)
}

// Number encodes n as a part for [Sum].
func Number[N ~int | ~int64 | ~uint32 | ~uint64](n N) []byte {
	return binary.BigEndian.AppendUint64(nil, uint64(n))
}

// Join lays hashes end to end.
func Join(hashes []Hash) []byte {
	joined := make([]byte, 0, len(hashes)*Size)
	for i := range hashes {
		joined = append(joined, hashes[i][:]...)
	}
	return joined
}

// Split undoes [Join].
func Split(joined []byte) ([]Hash, error) {
	if len(joined)%Size != 0 {
		return nil, fmt.Errorf("%d bytes are no whole number of hashes", len(joined))
	}
	hashes := make([]Hash, len(joined)/Size)
	for i := range hashes {
		hashes[i] = Hash(joined[i*Size:])
	}
	return hashes, nil
}

// Compare orders hashes by their bytes.
func Compare(a, b Hash) int { return bytes.Compare(a[:], b[:]) }

// Parse reads a hash's text form.
func Parse(text string) (Hash, error) {
	raw, err := hex.DecodeString(text)
	if err != nil || len(raw) != Size {
		return Hash{}, fmt.Errorf("%.80q is not %d hex digits", text, 2*Size)
	}
	return Hash(raw), nil
}

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText implements [encoding.TextMarshaler].
func (h Hash) MarshalText() ([]byte, error) { return []byte(h.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (h *Hash) UnmarshalText(text []byte) (err error) {
	*h, err = Parse(string(text))
	return err
}

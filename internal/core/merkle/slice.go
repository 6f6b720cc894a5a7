package merkle

import (
	"bytes"
	"encoding/binary"

	"lukechampine.com/blake3/bao"

	"baton/internal/core/digest"
)

const (
	// SliceBytes is how much of a piece an audit asks for.
	SliceBytes = 1024 << sliceGroup
	sliceGroup = 4
)

// Slices returns the number of slices in a piece of sealedBytes.
func Slices(sealedBytes int) int { return (sealedBytes + SliceBytes - 1) / SliceBytes }

// ProveSlice returns one of a piece's slices with its path to the piece's
// hash, and that hash as the data gives it.
func ProveSlice(sealed []byte, slice int) (proof []byte, hash digest.Hash, err error) {
	outboard, hash := bao.EncodeBuf(sealed, sliceGroup, true)
	offset, length := sliceRange(len(sealed), slice)
	var out bytes.Buffer
	err = bao.ExtractSlice(&out, bytes.NewReader(sealed[offset:]), bytes.NewReader(outboard), sliceGroup, offset, length)
	return out.Bytes(), hash, err
}

// CheckSlice reports whether proof shows that slice of the piece with hash.
func CheckSlice(proof []byte, sealedBytes, slice int, hash digest.Hash) bool {
	// The proof states the piece's length, and a false one would let it pass with less data.
	if !bytes.HasPrefix(proof, binary.LittleEndian.AppendUint64(nil, uint64(sealedBytes))) {
		return false
	}
	offset, length := sliceRange(sealedBytes, slice)
	data, ok := bao.VerifySlice(proof, sliceGroup, offset, length, hash)
	return ok && uint64(len(data)) == length
}

func sliceRange(sealedBytes, slice int) (offset, length uint64) {
	start := slice * SliceBytes
	return uint64(start), uint64(min(SliceBytes, sealedBytes-start))
}

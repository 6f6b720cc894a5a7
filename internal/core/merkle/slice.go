package merkle

import (
	"bytes"
	"encoding/binary"

	"lukechampine.com/blake3/bao"

	"baton/internal/core/digest"
)

const (
	// SliceBytes is how much of a piece an audit asks for.
	SliceBytes = ChunkBytes << sliceGroup
	sliceGroup = 4
	// ChunkBytes is the least that can be proved. A sender's audit asks for that, since it audits every holder
	// over one line.
	ChunkBytes = 1024
)

// Slices returns the number of slices in a piece of sealedBytes.
func Slices(sealedBytes int) int { return (sealedBytes + SliceBytes - 1) / SliceBytes }

// Chunks returns the number of chunks in a piece of sealedBytes.
func Chunks(sealedBytes int) int { return (sealedBytes + ChunkBytes - 1) / ChunkBytes }

// ProveSlice returns one of a piece's slices with its path to the piece's
// hash, and that hash as the data gives it.
func ProveSlice(sealed []byte, slice int) (proof []byte, hash digest.Hash, err error) {
	return prove(sealed, sliceGroup, slice)
}

// ProveChunk is [ProveSlice] for a chunk.
func ProveChunk(sealed []byte, chunk int) (proof []byte, hash digest.Hash, err error) {
	return prove(sealed, 0, chunk)
}

// CheckSlice reports whether proof shows that slice of the piece with hash.
func CheckSlice(proof []byte, sealedBytes, slice int, hash digest.Hash) bool {
	return OpenSlice(proof, sealedBytes, slice, hash) != nil
}

// OpenSlice returns the slice's bytes if [CheckSlice] would pass, and otherwise nil.
func OpenSlice(proof []byte, sealedBytes, slice int, hash digest.Hash) []byte {
	return open(proof, sealedBytes, sliceGroup, slice, hash)
}

// CheckChunk is [CheckSlice] for a chunk.
func CheckChunk(proof []byte, sealedBytes, chunk int, hash digest.Hash) bool {
	return open(proof, sealedBytes, 0, chunk, hash) != nil
}

func prove(sealed []byte, group, index int) (proof []byte, hash digest.Hash, err error) {
	outboard, hash := bao.EncodeBuf(sealed, group, true)
	offset, length := groupRange(len(sealed), group, index)
	var out bytes.Buffer
	err = bao.ExtractSlice(&out, bytes.NewReader(sealed[offset:]), bytes.NewReader(outboard), group, offset, length)
	return out.Bytes(), hash, err
}

func open(proof []byte, sealedBytes, group, index int, hash digest.Hash) []byte {
	// The proof states the piece's length, and a false length would let the proof pass with less data.
	if !bytes.HasPrefix(proof, binary.LittleEndian.AppendUint64(nil, uint64(sealedBytes))) {
		return nil
	}
	offset, length := groupRange(sealedBytes, group, index)
	if data, ok := bao.VerifySlice(proof, group, offset, length, hash); ok && uint64(len(data)) == length {
		return data
	}
	return nil
}

func groupRange(sealedBytes, group, index int) (offset, length uint64) {
	size := ChunkBytes << group
	return uint64(index * size), uint64(min(size, sealedBytes-index*size))
}

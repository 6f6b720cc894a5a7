package lotstore

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"baton/internal/core/codec"
	"baton/internal/core/custody"
	"baton/internal/core/digest"
	"baton/internal/core/merkle"
	"baton/internal/system/buffer"
)

// salvageHeader recovers a damaged header, or returns nil. Everything in a header is signed except the block
// checksums, and a wrong checksum can only reject a good row, never pass a bad one.
func (l *Lot) salvageHeader() *header {
	pages := buffer.New(buffer.RoundUp(preambleBytes + maxHeaderBytes))
	_ = l.readAt(pages, 0) // the file may be shorter than the largest header
	for bit := range 8 * preambleBytes {
		flip(pages, bit)
		if h, err := decodeHeader(pages); err == nil && l.adoptHeader(h) == nil {
			return h
		}
		flip(pages, bit)
	}
	length, err := headerLength(pages)
	if err != nil || binary.BigEndian.Uint32(pages[len(magic):]) != formatVersion {
		return nil
	}
	body := pages[preambleBytes:length]
	correctBit(body, binary.BigEndian.Uint32(pages[checksumAt:]))
	if h, err := codec.Decode[header](body); err == nil && l.adoptHeader(&h) == nil {
		return &h
	}
	return nil
}

func flip(data []byte, bit int) { data[bit/8] ^= 1 << (bit % 8) }

// correctBit flips the one bit of data, if there is one, that gives it the wanted checksum. Flipping a bit changes
// the CRC by a value that depends only on the bit's position: the next position's value, shifted once through the
// polynomial.
func correctBit(data []byte, want uint32) {
	difference, change := crc32.Checksum(data, castagnoli)^want, uint32(1)
	for bit := 8*len(data) - 1; bit >= 0; bit-- {
		if change = change>>1 ^ change&1*crc32.Castagnoli; change == difference {
			flip(data, bit)
			return
		}
	}
}

// rebuildHeader makes a lost header anew, from rows that match the sender's
// signed root: the lot's own or, if they don't, those that can be fetched.
func (l *Lot) rebuildHeader(sealed []byte, from Source) (*header, error) {
	roots, err := from.Roots()
	if err != nil {
		return nil, err
	}
	a := l.Admitted()
	for _, fetch := range []bool{false, true} {
		h := &header{Grant: a.Grant, Lot: l.Index(), Head: custody.Head{Roots: roots}}
		for row := range a.Geometry.LotRows(l.Index()) {
			var hash digest.Hash
			if fetch && from.Piece(row) == nil || l.readRow(row, sealed) == nil {
				hash = merkle.Piece(sealed)
			}
			h.Head.Pieces, h.Sums = append(h.Head.Pieces, hash), appendSums(h.Sums, sealed)
		}
		if l.adoptHeader(h) == nil {
			return h, nil
		}
	}
	return nil, fmt.Errorf("%w: lot %d has lost its header, and rows that can't be had", ErrDamaged, l.Index())
}

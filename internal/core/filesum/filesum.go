// Package filesum gives a file a checksum that can be put together from its parts.
//
// A receive sees a file's pieces in any order, and each version cuts the file at other places. A sum depends on
// neither. It tells a delivered file from one that its owner has edited, and is no defence against a forger.
package filesum

import (
	"hash/crc32"
	"math/bits"
)

// A Sum is the CRC-32C and the CRC-32 of some bytes, side by side. The zero Sum is that of no bytes.
type Sum uint64

// ByEntry has the sums of some files of a listing, by their index in it.
type ByEntry map[int]Sum

var high, low = newCode(crc32.Castagnoli), newCode(crc32.IEEE)

// Of returns the sum of data.
func Of(data []byte) Sum {
	return pair(crc32.Checksum(data, high.table), crc32.Checksum(data, low.table))
}

// Append returns the sum of s's bytes followed by length bytes whose sum is next.
func (s Sum) Append(next Sum, length int64) Sum {
	return pair(high.shift(uint32(s>>32), length), low.shift(uint32(s), length)) ^ next
}

func pair(high, low uint32) Sum { return Sum(high)<<32 | Sum(low) }

// A code is a CRC. Its numbers are polynomials whose top bit is the constant term.
type code struct {
	modulus uint32
	table   *crc32.Table
	shifts  [63]uint32 // shifts[k] moves a CRC past 2^k bytes
}

func newCode(modulus uint32) *code {
	const oneByte = 1 << (31 - 8) // x^8
	c := &code{modulus: modulus, table: crc32.MakeTable(modulus)}
	c.shifts[0] = oneByte
	for k := 1; k < len(c.shifts); k++ {
		c.shifts[k] = c.times(c.shifts[k-1], c.shifts[k-1])
	}
	return c
}

func (c *code) shift(crc uint32, length int64) uint32 {
	for rest := uint64(length); rest != 0; rest &= rest - 1 {
		crc = c.times(crc, c.shifts[bits.TrailingZeros64(rest)])
	}
	return crc
}

func (c *code) times(a, b uint32) (product uint32) {
	for ; a != 0; a <<= 1 {
		product ^= b * (a >> 31)
		b = b>>1 ^ c.modulus*(b&1)
	}
	return product
}

package delivery

import (
	"encoding/binary"
	"iter"
	"math/bits"
)

// MaxRows bounds the rows of a stripe, which are the pieces of a lot.
const MaxRows = 256

// A RowSet is a have-list: the rows of one lot that somebody has.
type RowSet [MaxRows / 8]byte

const rowWords = MaxRows / 64

func (s *RowSet) word(i int) uint64 { return binary.LittleEndian.Uint64(s[8*i:]) }

func (s *RowSet) setWord(i int, w uint64) { binary.LittleEndian.PutUint64(s[8*i:], w) }

// Add puts row in s.
func (s *RowSet) Add(row int) { s[row/8] |= 1 << (row % 8) }

// Remove takes row out of s.
func (s *RowSet) Remove(row int) { s[row/8] &^= 1 << (row % 8) }

// Has reports whether row is in s.
func (s RowSet) Has(row int) bool { return s[row/8]&(1<<(row%8)) != 0 }

// Len returns the number of rows in s.
func (s RowSet) Len() (n int) {
	for i := range rowWords {
		n += bits.OnesCount64(s.word(i))
	}
	return n
}

// Union returns the rows that are in s or in other.
func (s RowSet) Union(other RowSet) RowSet {
	for i := range rowWords {
		s.setWord(i, s.word(i)|other.word(i))
	}
	return s
}

// OneRow returns the set of one row. It is empty for a row that no lot has, as a peer may name.
func OneRow(row int) (s RowSet) {
	if 0 <= row && row < MaxRows {
		s.Add(row)
	}
	return s
}

// FirstRows returns the set of rows 0 to n-1.
func FirstRows(n int) (s RowSet) {
	for row := range n {
		s.Add(row)
	}
	return s
}

// Intersect returns the rows that are in both s and other.
func (s RowSet) Intersect(other RowSet) RowSet {
	for i := range rowWords {
		s.setWord(i, s.word(i)&other.word(i))
	}
	return s
}

// Without returns the rows of s that are not in other.
func (s RowSet) Without(other RowSet) RowSet {
	for i := range rowWords {
		s.setWord(i, s.word(i)&^other.word(i))
	}
	return s
}

// All yields the rows of s in order.
func (s RowSet) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for i := range rowWords {
			for w := s.word(i); w != 0; w &= w - 1 {
				if !yield(64*i + bits.TrailingZeros64(w)) {
					return
				}
			}
		}
	}
}

// First returns the lowest row, if there is one.
func (s RowSet) First() (row int, found bool) {
	for row := range s.All() {
		return row, true
	}
	return 0, false
}

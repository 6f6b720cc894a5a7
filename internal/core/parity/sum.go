package parity

import "crypto/subtle"

// A Sum rebuilds a row's missing data columns from pieces that it sees one at a
// time, in any order. It holds one buffer for each parity column, where
// [Code.Rebuild] needs the whole row. It is not safe for concurrent use.
//
// The code is linear. So adding the known data columns' share to a parity piece
// leaves the parity of a row in which those columns are zeros.
type Sum struct {
	code  *Code
	sums  [][]byte
	added []bool // by column
}

// NewSum starts on a row. It clears and uses scratch: one buffer of a piece's
// length for each parity column.
func (c *Code) NewSum(data int, scratch [][]byte) *Sum {
	for _, sum := range scratch {
		clear(sum)
	}
	return &Sum{code: c, sums: scratch, added: make([]bool, data+len(scratch))}
}

// Add takes in the piece of a data or parity column, at most once for each. It
// does not keep piece.
func (s *Sum) Add(column int, piece []byte) error {
	s.added[column] = true
	if data := len(s.added) - len(s.sums); column >= data {
		subtle.XORBytes(s.sums[column-data], s.sums[column-data], piece)
		return nil
	}
	return s.code.rs.EncodeIdx(piece, column, s.sums)
}

// Rebuild fills into with a data column that was not added. It needs as many
// added columns as a row has data columns, and zeros: a piece's length of them.
func (s *Sum) Rebuild(column int, into, zeros []byte) error {
	data, row := len(s.added)-len(s.sums), make([][]byte, len(s.added))
	for i, added := range s.added {
		if added && i < data {
			row[i] = zeros
		} else if added {
			row[i] = s.sums[i-data]
		}
	}
	row[column] = into[:0]
	return s.code.Rebuild(row, column)
}

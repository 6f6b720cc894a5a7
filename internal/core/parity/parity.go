// Package parity computes and uses a row's Reed-Solomon pieces. It works on
// ciphertext, so relays can rebuild a lot without any key.
package parity

import (
	"github.com/klauspost/reedsolomon"

	"baton/internal/core/geometry"
)

// A Code computes parity for the rows of one geometry. It is safe for concurrent use. A row is given as one slice
// per column, all of one length: whole pieces, or the same range of each.
type Code struct{ rs reedsolomon.Encoder }

// New returns the code for a valid geometry.
func New(g geometry.Geometry) *Code {
	// Peers choose which columns are missing, so a cache of inverses has no bound.
	rs, err := reedsolomon.New(g.Data, g.Parity, reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false))
	if err != nil {
		panic(err) // a valid geometry is within the library's limits
	}
	return &Code{rs}
}

// Encode fills row's parity columns from its data columns.
func (c *Code) Encode(row [][]byte) error { return c.rs.Encode(row) }

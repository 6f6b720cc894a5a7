package custody

import (
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/core/geometry"
	"baton/internal/core/placement"
)

// A Remnant is a lot that its holder has withdrawn as damaged. It does not count as a copy, but its good rows may
// be the last that exist.
type Remnant struct {
	_    struct{} `cbor:",toarray"`
	Lot  int
	Rows delivery.RowSet // that are not known to be bad
}

// Remnants has, by lot, the rows that some relay's remnant may give.
type Remnants map[int]delivery.RowSet

// Add adds one relay's remnants.
func (r Remnants) Add(remnants []Remnant) {
	for _, remnant := range remnants {
		r[remnant.Lot] = r[remnant.Lot].Union(remnant.Rows)
	}
}

// Save reports whether every row of a stripe has enough pieces if the remnants are used too. counts has the counts
// of the stripe's lots, by column.
func (r Remnants) Save(g geometry.Geometry, stripe int, counts []placement.Count) bool {
	for row := range g.RowsIn(stripe) {
		lacking := 0
		for column, n := range counts {
			if n.Sources == 0 && !r[g.Lot(stripe, column)].Has(row) {
				lacking++
			}
		}
		if lacking > g.Parity {
			return false
		}
	}
	return true
}

// lost is [placement.Health.Lost] of a whole delivery, without the stripes that r may save.
func (r Remnants) lost(g geometry.Geometry, counts []placement.Count) (lots int) {
	for stripe, counts := range slices.Collect(slices.Chunk(counts, g.Width())) {
		if lost := placement.Judge(g, 1, counts).Lost; lost > 0 && !r.Save(g, stripe, counts) {
			lots += lost
		}
	}
	return lots
}

package rebuild

import (
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/core/geometry"
	"baton/internal/core/merkle"
	"baton/internal/core/parity"
)

// A Recipe says which columns of a row are made from which. Nobody changes its exported fields.
type Recipe struct {
	Delivery       delivery.ID
	Geometry       geometry.Geometry
	Stripe, Row    int
	Wanted, Inputs []int

	weights [][]parity.Weight // by wanted column and input; only jobs use it
}

// Do is the job on real bytes. sums are those of f.Sums. sealed returns a part's
// bytes, which are not used after its next call, or nil if they can't be had.
func (f Fold) Do(sums [][]byte, sealed func(Part) []byte) Folded {
	r, done := f.Recipe, Folded{Row: f.Row}
	if f.First {
		code := parity.New(r.Geometry)
		for i, column := range r.Wanted {
			weights, err := code.Weights(r.Geometry.Width(), r.Inputs, column)
			if err != nil {
				panic(err) // any Data distinct columns will do
			}
			r.weights = append(r.weights, weights)
			clear(sums[i])
		}
	}
	for _, part := range f.Parts {
		input := sealed(part)
		if input == nil || part.Hash != nil && merkle.Piece(input) != *part.Hash {
			done.False = append(done.False, part.Column)
			continue
		}
		for i, sum := range sums {
			r.weights[i][slices.Index(r.Inputs, part.Column)].Add(sum, input)
		}
	}
	return done
}

package custody_test

import (
	"bytes"
	"testing"

	"baton/internal/core/codec"
	"baton/internal/core/custody"
	"baton/internal/core/merkle"
	"baton/internal/lab/kit/lotkit"
)

func FuzzProof(f *testing.F) {
	d := lotkit.NewWorld(1, 1).NewDelivery(lotkit.Shape(2, 1, 2, 2*merkle.SliceBytes), 3)
	spot := custody.Spot{Lot: 1, Row: 1, Slice: 2}
	slice, _, err := merkle.ProveSlice(d.Pieces[spot.Lot][spot.Row], spot.Slice)
	if err != nil {
		f.Fatal(err)
	}
	honest := custody.Proof{Head: d.Head(spot.Lot), Slice: slice}
	if err := honest.Check(d.Admitted, spot); err != nil {
		f.Fatal(err)
	}
	f.Add(codec.Encode(honest))
	f.Fuzz(func(t *testing.T, data []byte) {
		proof, err := codec.Decode[custody.Proof](data)
		if err == nil && proof.Check(d.Admitted, spot) == nil && !bytes.HasPrefix(proof.Slice, slice) {
			t.Fatal("an audit passed without the piece's bytes")
		}
	})
}

package custody

import (
	"math/rand/v2"

	"baton/internal/core/codec"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/geometry"
	"baton/internal/core/merkle"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
)

// A Spot is the slice of a piece that an audit asks for.
type Spot struct {
	_               struct{} `cbor:",toarray"`
	Lot, Row, Slice int
}

// RandomSpot picks a spot of lot.
func RandomSpot(g geometry.Geometry, lot int, rng *rand.Rand) Spot {
	return Spot{Lot: lot, Row: rng.IntN(g.LotRows(lot)), Slice: rng.IntN(merkle.Slices(g.SealedBytes()))}
}

// A Head ties a whole lot's pieces to the sender's signature.
type Head struct {
	_      struct{}       `cbor:",toarray"`
	Roots  signed.Message // statement.StripeRoots
	Pieces codec.List[digest.Hash]
}

// Check reports whether h holds the true piece hashes of lot, and returns the
// roots of its stripe.
func (h Head) Check(a *statement.Admitted, lot int) (statement.StripeRoots, error) {
	roots, err := a.OpenRoots(h.Roots)
	if err != nil {
		return roots, err
	}
	g := a.Geometry
	if roots.Stripe != g.Stripe(lot) || len(h.Pieces) != g.LotRows(lot) ||
		merkle.Lot(a.ID, lot, h.Pieces) != roots.Roots[g.Column(lot)] {
		return roots, fault.Integrity.Errorf("the piece hashes of lot %d miss its signed root", lot)
	}
	return roots, nil
}

// A Proof answers a [Spot]. It is empty if the relay lacks the lot.
type Proof struct {
	_     struct{} `cbor:",toarray"`
	Head  Head
	Slice []byte // from merkle.ProveSlice
}

// Check reports whether p shows the sender's own bytes at spot.
func (p Proof) Check(a *statement.Admitted, spot Spot) error {
	if _, err := p.Head.Check(a, spot.Lot); err != nil {
		return err
	}
	if !merkle.CheckSlice(p.Slice, a.Geometry.SealedBytes(), spot.Slice, p.Head.Pieces[spot.Row]) {
		return fault.Integrity.Errorf("row %d of lot %d failed its audit", spot.Row, spot.Lot)
	}
	return nil
}

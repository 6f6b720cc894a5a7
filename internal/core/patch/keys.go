package patch

import (
	"slices"

	"baton/internal/core/crypt"
	"baton/internal/core/fault"
	"baton/internal/core/geometry"
)

// A KeyRing opens the pieces that a patch borrows from one lender, and no others.
type KeyRing struct {
	pieces []int32
	keys   []byte
}

// Key returns the key of a piece, if it is borrowed.
func (r KeyRing) Key(index int) (key crypt.PieceKey, ok bool) {
	at, ok := slices.BinarySearch(r.pieces, int32(index))
	if ok {
		key = crypt.PieceKey(r.keys[at*len(key):])
	}
	return key, ok
}

// sealKeys returns [Recipe.Keys]: the key of each borrowed piece, by lender and then in order. They are sealed once
// more, under a key that only recipients get, because a proof with files shows the recipe and the package key.
func (p *Patch) sealKeys(lenders []Lender, under crypt.Key) []byte {
	var keys []byte
	for i, lender := range lenders {
		for index := range p.Map(i + 1).Pieces(lender.Geometry) {
			key := lender.Key.Piece(index)
			keys = append(keys, key[:]...)
		}
	}
	sealed := make([]byte, len(keys)+geometry.Overhead)
	under.Seal(sealed, keys, 0)
	return sealed
}

// KeyRings returns one for each lender, given their geometries. Its errors are of class [fault.Integrity].
func (p *Patch) KeyRings(lenders []geometry.Geometry, under crypt.Key) ([]KeyRing, error) {
	unfit := fault.Integrity.Errorf("the sender's recipe does not fit the deliveries that it borrows from")
	if len(p.Keys) < geometry.Overhead || len(lenders) != len(p.Lenders) {
		return nil, unfit
	}
	keys := make([]byte, len(p.Keys)-geometry.Overhead)
	if under.Open(keys, p.Keys, 0) != nil {
		return nil, unfit
	}
	rings := make([]KeyRing, len(lenders))
	for i, g := range lenders {
		borrowed := p.Map(i + 1)
		if !borrowed.Fits(g) {
			return nil, unfit
		}
		for index := range borrowed.Pieces(g) {
			rings[i].pieces = append(rings[i].pieces, int32(index))
		}
		size := len(rings[i].pieces) * len(crypt.PieceKey{})
		if size > len(keys) {
			return nil, unfit
		}
		rings[i].keys, keys = keys[:size], keys[size:]
	}
	return rings, nil
}

// Package patch describes a version of a package by what it shares with an earlier one, its base.
//
// To relays, a patch is a delivery like any other. Its listing names all of the version's files, and its contents
// are a [Recipe] and then only the new bytes. The recipe has the hash that each piece would have if all
// of the version were uploaded, so a recipient checks every piece alike, wherever its bytes have come from.
// journal/second-version.md gives the reasons.
package patch

import (
	"errors"
	"iter"
	"slices"

	"baton/internal/core/codec"
	"baton/internal/core/crypt"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/geometry"
	"baton/internal/core/listing"
	"baton/internal/core/merkle"
)

// MaxExtents is the most that a recipe may have.
const MaxExtents = 1 << 21

// An Extent is a run of a version's contents.
type Extent struct {
	_      struct{} `cbor:",toarray"`
	Shared bool     // the base has it; otherwise the patch carries it
	Off    int64    // in the base's contents, or among the new bytes
	Length int64
}

// A Recipe says where each byte of a version is, and what it must be.
type Recipe struct {
	Hashes  []byte   `cbor:"1,keyasint"`           // of the whole version's sealed data pieces, end to end
	Extents []Extent `cbor:"2,keyasint"`           // the contents, in order
	Keys    []byte   `cbor:"3,keyasint,omitempty"` // of the base's pieces that are shared, in their order
}

// A Patch is a checked recipe. It is safe for concurrent use.
type Patch struct {
	Recipe
	Layout
	Whole geometry.Geometry // of the version, as if all of it were uploaded
}

// Decode returns the patch of an encoded recipe that anyone may have written. Its errors are of class [fault.Integrity].
func Decode(whole geometry.Geometry, encoded []byte) (*Patch, error) {
	r, err := codec.Decode[Recipe](encoded)
	if err == nil {
		err = r.check(whole)
	}
	if err != nil {
		return nil, fault.Integrity.Errorf("the sender's recipe for this version is not valid: %w", err)
	}
	return New(whole, r), nil
}

// New returns the patch of a recipe that is known to be valid.
func New(whole geometry.Geometry, r Recipe) *Patch { return &Patch{r, NewLayout(r.Extents), whole} }

func (r Recipe) check(whole geometry.Geometry) error {
	if len(r.Hashes) != whole.Rows()*whole.Data*digest.Size {
		return errors.New("its hashes don't fit the files")
	}
	var at, carried int64
	for _, e := range r.Extents {
		if e.Length < 1 || e.Length > whole.ContentBytes-at || e.Off < 0 || e.Off > geometry.MaxContentBytes || !e.Shared && e.Off != carried {
			return errors.New("one of its extents lies outside the files")
		}
		if at += e.Length; !e.Shared {
			carried += e.Length
		}
	}
	if at != whole.ContentBytes {
		return errors.New("it leaves out some of the files")
	}
	return nil
}

// Hash returns the hash of the whole version's sealed piece at index.
func (p *Patch) Hash(index int) digest.Hash { return digest.Hash(p.Hashes[index*digest.Size:]) }

// LotHashes returns the hashes of a data lot's pieces.
func (p *Patch) LotHashes(lot int) []digest.Hash {
	hashes := make([]digest.Hash, p.Whole.LotRows(lot))
	for row := range hashes {
		hashes[row] = p.Hash(p.Whole.Index(lot, row))
	}
	return hashes
}

// LotRoots returns the lot roots of the whole version. It has no parity, so the parity lots' roots are zero.
func (p *Patch) LotRoots(id delivery.ID) []digest.Hash {
	roots := make([]digest.Hash, p.Whole.Lots())
	for lot := range roots {
		if p.Whole.Column(lot) < p.Whole.Data {
			roots[lot] = merkle.Lot(id, lot, p.LotHashes(lot))
		}
	}
	return roots
}

// Encode returns the recipe without keys.
func (p *Patch) Encode() []byte { return codec.Encode(Recipe{Hashes: p.Hashes, Extents: p.Extents}) }

// EncodeWithKeys returns the recipe with the keys of just the shared pieces. base and key are the base's.
func (p *Patch) EncodeWithKeys(base geometry.Geometry, key crypt.Key) []byte {
	r := Recipe{Hashes: p.Hashes, Extents: p.Extents}
	for index := range p.Map(true).Pieces(base) {
		one := key.Piece(index)
		r.Keys = append(r.Keys, one[:]...)
	}
	return codec.Encode(r)
}

// A KeyRing opens the pieces that a patch shares with its base, and no others.
type KeyRing struct {
	pieces []int
	keys   []byte
}

// KeyRing returns the keys in the recipe. Its error is of class [fault.Integrity].
func (p *Patch) KeyRing(base geometry.Geometry) (*KeyRing, error) {
	if shared := p.Map(true); shared.fits(base) {
		if pieces := slices.Collect(shared.Pieces(base)); len(p.Keys) == len(pieces)*len(crypt.PieceKey{}) {
			return &KeyRing{pieces, p.Keys}, nil
		}
	}
	return nil, fault.Integrity.Errorf("the sender's recipe does not fit the delivery that it borrows from")
}

// Key returns the key of a piece, if that is shared.
func (r *KeyRing) Key(index int) (key crypt.PieceKey, ok bool) {
	at, ok := slices.BinarySearch(r.pieces, index)
	if ok {
		key = crypt.PieceKey(r.keys[at*len(key):])
	}
	return key, ok
}

// BorrowedLots returns all lots of the base's stripes that hold shared pieces. A lot that is lost is rebuilt
// from the parity and from the other data of its stripe, so those protect the shared pieces too.
func (p *Patch) BorrowedLots(base geometry.Geometry) delivery.LotSet {
	shared := make([]bool, base.Stripes())
	for index := range p.Map(true).Pieces(base) {
		lot, _ := base.Locate(index)
		shared[base.Stripe(lot)] = true
	}
	return delivery.CollectLots(func(yield func(int) bool) {
		for lot := range base.Lots() {
			if shared[base.Stripe(lot)] && !yield(lot) {
				return
			}
		}
	})
}

// PiecesOf yields the pieces that hold a range of a package's contents.
func PiecesOf(g geometry.Geometry, r listing.Range) iter.Seq[int] {
	return func(yield func(int) bool) {
		size := int64(g.PieceBytes)
		for at := r.Off / size; at*size < r.Off+r.Length && yield(g.ListingPieces()+int(at)); at++ {
		}
	}
}

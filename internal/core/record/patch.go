package record

import (
	"bytes"

	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/geometry"
	"baton/internal/core/merkle"
	"baton/internal/core/statement"
)

// Patch returns nil unless the delivery carries only a part of its files.
func (l Lineage) Patch() *statement.Patch {
	if l.Version == nil {
		return nil
	}
	return l.Version.Patch
}

// Borrows reports whether the rest of the delivery's files is held by relays, as part of an earlier delivery.
func (l Lineage) Borrows() bool { return l.Patch().Borrows() }

// ChangesOnly reports whether only the recipients have the rest of the delivery's files.
func (l Lineage) ChangesOnly() bool { return l.Patch() != nil && !l.Borrows() }

// Whole returns the geometry of all of the delivery's files.
func (r *Record) Whole() geometry.Geometry {
	if p := r.Patch(); p != nil {
		return p.Whole
	}
	return r.Admitted.Geometry
}

// OpenSeal is like [OpenLotRoots], for r's seal. It also makes sure that the root covers what r says of a patch.
func (r *Record) OpenSeal(attachment []byte) ([]digest.Hash, error) {
	roots, err := OpenLotRoots(r.Admitted, r.Seal.Root, attachment)
	var binding []byte
	if r.Patch() != nil {
		binding = digest.Join([]digest.Hash{r.Version.Binding()})
	}
	if err == nil && !bytes.Equal(attachment[len(roots)*digest.Size:], binding) {
		return nil, fault.Integrity.Errorf("the sealed root is not that of the version on record")
	}
	return roots, err
}

// OpenWholeRoots checks the lot roots of a patch's whole version.
func (r *Record) OpenWholeRoots(joined []byte) ([]digest.Hash, error) {
	roots, err := digest.Split(joined)
	if p := r.Patch(); err != nil || len(roots) != p.Whole.Lots() || merkle.Root(r.ID, roots) != p.Root {
		return nil, fault.Integrity.Errorf("the hashes of the whole version don't give its root")
	}
	return roots, nil
}

// OpenFileRoots returns the lot roots that the delivery's files give. It takes the seal's attachment,
// followed for a patch by the lot roots of the whole version.
func (r *Record) OpenFileRoots(joined []byte) ([]digest.Hash, error) {
	if r.Patch() == nil {
		return r.OpenSeal(joined)
	}
	sealed := min((r.Admitted.Geometry.Lots()+1)*digest.Size, len(joined))
	if _, err := r.OpenSeal(joined[:sealed]); err != nil {
		return nil, err
	}
	return r.OpenWholeRoots(joined[sealed:])
}

// fitsOffer reports whether the patch that v describes, if any, is consistent with the offer's geometry.
func fitsOffer(v statement.Version, offered geometry.Geometry) bool {
	p := v.Patch
	return p == nil || p.Whole.Validate() == nil && p.Whole.ListingBytes == offered.ListingBytes &&
		p.RecipeBytes >= int64(p.Whole.Pieces())*digest.Size && p.RecipeBytes <= min(offered.ContentBytes, statement.MaxRecipeBytes)
}

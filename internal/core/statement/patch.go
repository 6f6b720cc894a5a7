package statement

import (
	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/geometry"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/signed"
)

// MaxRecipeBytes is enough for a version of 16 TB.
const MaxRecipeBytes = 1 << 30

// A Patch is what a [Version] says if its delivery carries only a part of its files. See package patch.
type Patch struct {
	// Whole and Root are the geometry and the root that the version would have if all of it were uploaded, with
	// zero for the roots of the parity lots.
	Whole       geometry.Geometry `cbor:"1,keyasint"`
	Root        digest.Hash       `cbor:"2,keyasint"`
	RecipeBytes int64             `cbor:"3,keyasint"` // the size of the recipe, which is at the start of the delivery's contents
	Base        delivery.ID       `cbor:"4,keyasint"` // the version that has the other bytes
	// Lender is an attachment, an encoded [Lender]. If it is zero, only the recipients' own copies have those bytes.
	Lender digest.Hash `cbor:"5,keyasint,omitzero"`
}

// Borrows reports whether p, which may be nil, takes its other bytes from relays.
func (p *Patch) Borrows() bool { return p != nil && p.Lender != digest.Hash{} }

// Binding returns the hash that a patch's seal covers after its lot roots. So the patch's root, which each receipt
// names, covers the whole version.
func (v Version) Binding() digest.Hash { return digest.Sum("version", codec.Encode(v)) }

// A Lender is what a patch's recipients need to fetch from its base, whose record they may have no right to read.
type Lender struct {
	Grant    Grant           `cbor:"1,keyasint"`
	LotRoots []byte          `cbor:"2,keyasint"`
	Lots     delivery.LotSet `cbor:"3,keyasint"` // all lots of the stripes that have borrowed pieces
}

// An OpenedLender is a checked [Lender].
type OpenedLender struct {
	*Admitted
	LotRoots []digest.Hash
	Lots     delivery.LotSet
}

// OpenLender verifies the [Lender] attachment of a patch that sender has sent.
func (p *Patch) OpenLender(net *network.Network, sender identity.ID, attachment []byte) (opened OpenedLender, _ error) {
	lender, err := codec.Decode[Lender](attachment)
	if opened.Lots = lender.Lots; err == nil {
		opened.Admitted, err = lender.Grant.Open(net)
	}
	if err == nil {
		opened.LotRoots, err = digest.Split(lender.LotRoots)
	}
	if err != nil || opened.ID != p.Base || opened.Sender != sender || len(opened.LotRoots) != opened.Geometry.Lots() || !opened.Lots.Below(len(opened.LotRoots)) {
		return opened, fault.Integrity.Errorf("what the sender says of the delivery that this version borrows from is not valid")
	}
	return opened, nil
}

// A Loan keeps a delivery from being released, even if it ends, until the patch that borrows from it is released.
// It takes effect with a quorum of votes.
type Loan struct {
	Delivery delivery.ID `cbor:"1,keyasint"`
	Seq      int         `cbor:"2,keyasint"`
	To       delivery.ID `cbor:"3,keyasint"`
}

// An Expiry is a record node's signed statement that a delivery has expired, although a [Loan] keeps its data. A
// quorum of expiries ends the delivery for its own recipients.
type Expiry struct {
	Delivery delivery.ID `cbor:"1,keyasint"`
	Epoch    Epoch       `cbor:"2,keyasint,omitzero"`
}

// Kind implements [signed.Body].
func (Loan) Kind() signed.Kind { return "loan" }

// Kind implements [signed.Body].
func (Expiry) Kind() signed.Kind { return "expiry" }

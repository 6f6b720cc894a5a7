package record

import (
	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
)

// A View is a record node's signed statement that, after it learned Nonce, its set for a delivery had exactly this digest.
type View struct {
	Delivery delivery.ID     `cbor:"1,keyasint"`
	Nonce    custody.Nonce   `cbor:"2,keyasint"`
	Digest   digest.Hash     `cbor:"3,keyasint"`
	Epoch    statement.Epoch `cbor:"4,keyasint,omitzero"`

	// Slice, if not zero, is the recipient to whose slice the view is restricted.
	Slice     identity.ID `cbor:"5,keyasint,omitzero"`
	Delivered bool        `cbor:"6,keyasint,omitzero"` // the whole delivery is delivered, which a slice can't show
	Checked   bool        `cbor:"7,keyasint,omitzero"` // the node asked a quorum before it set Delivered
}

// Kind implements [signed.Body].
func (View) Kind() signed.Kind { return "view" }

// as returns v as a view of slice, with what m says of the state of the whole.
func (v View) as(slice identity.ID, m signed.Message) View {
	if said, err := signed.Decode[View](m); err == nil && slice != (identity.ID{}) {
		v.Slice, v.Delivered, v.Checked = slice, said.Delivered, said.Checked
	}
	return v
}

package statement

import (
	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/signed"
)

// A Look lets someone read a delivery's listing by a link that has no owner. Signed by the link's
// key, it asks for that. Signed by a record node, it is a pass for relays. It is never on record.
type Look struct {
	Delivery delivery.ID `cbor:"1,keyasint"`
	Link     identity.ID `cbor:"2,keyasint"`
	Looker   identity.ID `cbor:"3,keyasint"`
}

// Kind implements [signed.Body].
func (Look) Kind() signed.Kind { return "look" }

// OpenPass returns the [Look] in m, if one of the present record nodes has given it to looker.
func OpenPass(net *network.Network, m signed.Message, looker identity.ID) (Look, error) {
	look, err := signed.Open[Look](m, net.ID)
	if err == nil && (look.Looker != looker || !net.Newest().IsRecordNode(m.Author.ID())) {
		return Look{}, fault.Integrity.Errorf("the pass is not a record node's for this caller")
	}
	return look, err
}

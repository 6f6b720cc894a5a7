package custody

import (
	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
)

// A Placement is the sender's signed statement that it chose Relay to hold Lots. Those copies count wherever the
// relay ranks. The sender signs a new one whenever the lots change, and the relay keeps one and shows it with its
// [Record]. The zero value places nothing.
type Placement struct {
	Relay     identity.ID        `cbor:"1,keyasint"`
	Lots      delivery.LotSet    `cbor:"2,keyasint"`
	Signature identity.Signature `cbor:"3,keyasint"`
}

// placed is the body that a [Placement] has the signature of.
type placed struct {
	Delivery delivery.ID     `cbor:"1,keyasint"`
	Relay    identity.ID     `cbor:"2,keyasint"`
	Lots     delivery.LotSet `cbor:"3,keyasint"`
}

func (placed) Kind() signed.Kind { return "placement" }

// Place signs a placement with the sender's key.
func Place(key *identity.Key, network identity.ID, id delivery.ID, relay identity.ID, lots delivery.LotSet) Placement {
	return Placement{relay, lots, signed.Sign(key, network, placed{id, relay, lots}).Signature}
}

// IsZero reports whether p places nothing.
func (p Placement) IsZero() bool { return p.Lots.Len() == 0 }

// Check checks that p is zero, or is signed by a's sender for relay.
func (p Placement) Check(network identity.ID, a *statement.Admitted, relay identity.ID) error {
	if p.IsZero() {
		return nil
	}
	if p.Relay != relay || !p.Lots.Below(a.Geometry.Lots()) {
		return fault.Integrity.Errorf("the placement is for another relay than %s, or for lots that are not of delivery %s", relay.Short(), a.ID.Short())
	}
	return signed.Attach(a.Grant.Offer.Author, placed{a.ID, relay, p.Lots}, p.Signature).Verify(network)
}

// Outdated reports whether a placement of the lots next must not replace a placement of the lots known, for a
// relay that holds the lots held. So placements need no sequence number, and a replayed placement can take no
// credit away.
func Outdated(next, known, held delivery.LotSet) bool {
	return held.Intersect(next).Len() < held.Intersect(known).Len()
}

package statement

import (
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/signed"
)

// A Timestamp is a record node's signed statement that it first stored another statement at Time, by its own
// clock. Timestamps date a record, and decide no state or release.
type Timestamp struct {
	Delivery delivery.ID `cbor:"1,keyasint"`
	For      digest.Hash `cbor:"2,keyasint"`
	Time     int64       `cbor:"3,keyasint"`
	Epoch    Epoch       `cbor:"4,keyasint,omitzero"`
}

// Kind implements [signed.Body].
func (Timestamp) Kind() signed.Kind { return "stamp" }

package statement

import (
	"bytes"

	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/signed"
)

// A Deputation is signed by a member, and names or removes one deputy for all of the member's deliveries.
type Deputation struct {
	Deputy  identity.ID        `cbor:"1,keyasint"`
	Time    int64              `cbor:"2,keyasint"` // the latest one counts
	Removed bool               `cbor:"3,keyasint,omitzero"`
	Member  network.Membership `cbor:"4,keyasint"` // the author's
	// Turns are the latest times at which the deputy was named or removed, in alternation. The last turn gave her
	// her current state.
	Turns codec.List[int64] `cbor:"5,keyasint,omitempty"`
	// Settled says of a removal that no edit which she had begun can change a delivery.
	Settled bool `cbor:"6,keyasint,omitzero"`
}

// A Voiding is signed by the network's root key. It ends all deputies of an invite's member, once that member is withdrawn.
type Voiding struct {
	Invite network.Serial `cbor:"1,keyasint"`
}

// An Appointment is signed by a sender, and gives a deputy the keys of one delivery. It takes effect with a quorum
// of votes, and stays for good. Her [Deputation] decides whether she may still act.
type Appointment struct {
	Delivery delivery.ID         `cbor:"1,keyasint"`
	Time     int64               `cbor:"2,keyasint"`
	Deputy   Recipient           `cbor:"3,keyasint"`
	From     network.Name        `cbor:"4,keyasint,omitzero"` // the sender's, which her namings repeat
	Member   *network.Membership `cbor:"5,keyasint,omitzero"` // the deputy's, for the name in it
}

// Kind implements [signed.Body].
func (Deputation) Kind() signed.Kind { return "deputation" }

// Kind implements [signed.Body].
func (Voiding) Kind() signed.Kind { return "voiding" }

// Kind implements [signed.Body].
func (Appointment) Kind() signed.Kind { return "appointment" }

// Extensible implements [signed.Extensible].
func (Appointment) Extensible() {}

// DeputyMaySign reports whether body adds, revokes, changes the times to expire and to keep, or cancels.
func (a *Admitted) DeputyMaySign(body signed.Body) bool {
	switch b := body.(type) {
	case Recipients, Revoke:
		return true
	case Amendment:
		return bytes.Equal(codec.Encode(b), codec.Encode(Amendment{Delivery: b.Delivery, Seq: b.Seq, Expires: b.Expires, Keep: b.Keep}))
	case Cancellation:
		return b == a.Declining()
	}
	return false
}

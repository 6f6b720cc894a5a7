package wire

import (
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
)

// Punch asks an outbound-only relay for a permit to punch holes to it.
var Punch = Call[PunchRequest, PunchReply]{"/v2/middle/punch", 1 << 10, 1 << 10}

// A Permit stands in the place of a [CallbackRequest]'s Caller, and asks for a punch. It is
// not secret: it leads only to the address for which it was given.
type Permit [32]byte

// A PunchRequest comes from someone who may fetch a delivery.
type PunchRequest struct {
	Delivery delivery.ID
	Ticket   identity.Signature
	IP       [16]byte // the caller's, as others see it
	Steady   bool     // the caller's router keeps a port, whoever is called
}

// A PunchReply stays valid while the relay runs and the caller may fetch.
type PunchReply struct {
	Permit Permit
	IP     [16]byte // the relay's, as others see it
}

// A PunchState says whether recipients reach an outbound-only relay directly.
type PunchState string

// The states, from best to worst.
const (
	PunchWorks      PunchState = "works"      // one of the latest punches made a connection
	PunchUntried    PunchState = "untried"    // its router seems to allow it
	PunchFails      PunchState = "fails"      // none of the latest made one
	PunchUnknown    PunchState = "unknown"    // too few middle relays tell it its address
	PunchImpossible PunchState = "impossible" // its router changes ports
)

// A PunchStatus is an outbound-only relay's report on hole punching since it started.
type PunchStatus struct {
	State  PunchState `json:"state"`
	Tried  int64      `json:"tried"`
	Worked int64      `json:"worked"`
}

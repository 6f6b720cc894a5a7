package wire

import (
	"slices"
	"time"

	"baton/internal/core/codec"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/roster"
)

// Attach makes the callee a middle relay of the caller, for as long as the caller repeats it. The reply is held
// until somebody asks for a callback. [Unknown] asks for Member.
var Attach = Call[AttachRequest, codec.List[CallbackRequest]]{"/v2/middle/attach", 4 << 10, 16 << 10}

// A Way is what a relay has arranged so that it can be called.
type Way struct {
	Mapped  uint16                          `cbor:",omitempty"` // the port that its router forwards
	Middles [roster.MiddleCount]identity.ID `cbor:",omitzero"`  // the relays to which it is attached
	Attempt uint32                          `cbor:",omitempty"` // a changed value asks for a new dial-back
}

// MiddleCount returns how many middle relays w names.
func (w Way) MiddleCount() int {
	return len(slices.DeleteFunc(w.Middles[:], func(id identity.ID) bool { return id == identity.ID{} }))
}

// An AttachRequest is an outbound-only relay's poll.
type AttachRequest struct {
	Member *network.Membership `cbor:",omitempty"`
	Hold   time.Duration       `cbor:",omitempty"` // how long the reply may wait
}

// A CallbackRequest asks an outbound-only relay to open a connection to Caller, at its address on
// the roster. Token tells Caller which of its dials that is. Caller may also be a [Permit].
type CallbackRequest struct {
	_      struct{} `cbor:",toarray"`
	Caller identity.ID
	Token  [16]byte
}

// A ReachKind is how a relay is called.
type ReachKind string

// The kinds, from best to worst.
const (
	Public       ReachKind = "public"
	Mapped       ReachKind = "mapped"
	OutboundOnly ReachKind = "outbound-only"
)

// A ReachStatus is a relay's report on how it can be called, and on its work as a middle relay.
type ReachStatus struct {
	Kind   ReachKind `json:"kind"` // empty while it is not listed
	Addr   string    `json:"addr"`
	Detail string    `json:"detail,omitempty"`

	Attached     int   `json:"attached"` // outbound-only relays
	SplicedBytes int64 `json:"spliced_bytes"`

	Punching PunchStatus `json:"punching,omitzero"` // of an outbound-only relay
}

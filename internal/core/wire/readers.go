package wire

import (
	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/record"
)

// RecordReaders asks whom a relay must not serve some deliveries. Only relays on the roster are answered.
var RecordReaders = Call[ReadersRequest, ReadersReply]{"/v2/record/readers", 8 << 10, 8 << 20}

// MaxReadersIDs keeps the largest [ReadersReply] within its limit.
const MaxReadersIDs = 128

// Withdrawn is a record node's answer to a user who has no valid invite left.
const Withdrawn Code = "withdrawn"

// A ReadersRequest names at most [MaxReadersIDs] deliveries.
type ReadersRequest struct {
	Deliveries codec.List[delivery.ID]
	Owners     bool `cbor:",omitempty"` // always set: without it, a record node that is not upgraded lets a withdrawn sender's links in
}

// A ReadersReply has one answer for each delivery, in order.
type ReadersReply struct {
	Readers codec.List[record.Readers]
	// MostCopies is set in the reply to a request that names no delivery. It is the most copies that any delivery
	// in custody has asked for. Nil means unknown, not zero.
	MostCopies *int `cbor:",omitempty"`
	// MostCopiesFrom3 is the same figure for the deliveries of format 3 or later, which old relays can't hold.
	MostCopiesFrom3 int `cbor:",omitempty"`
}

package wire

import (
	"time"

	"baton/internal/core/codec"
	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
)

// The calls that a relay serves as a holder. Pieces travel in frames.
var (
	// Custody is a probe and an audit.
	Custody = Call[CustodyRequest, CustodyReply]{"/v2/custody", 4 << 10, 1 << 20}
	// Reread asks a holder to check all its lots of a delivery now, ahead of its scrub. The request has no spots. The
	// caller repeats it until nothing is left.
	Reread = Call[CustodyRequest, RereadReply]{"/v2/reread", 4 << 10, 1 << 10}
	// PassCustody asks a relay to make a [Custody] call on behalf of a caller that can't reach the holder.
	PassCustody = Call[PassRequest, CustodyReply]{"/v2/pass-custody", 4 << 10, 1 << 20}
	// OrderRepair is called by a keeper or a draining relay. It asks the relay to become a holder of lots that lack copies.
	OrderRepair = Call[RepairRequest, RepairReply]{"/v2/mend", 1 << 20, 1 << 20}
	// OrderSpread is [OrderRepair] for lots that have all their copies, but in one region. A relay that would find
	// such an order needless, and charge the keeper for it, does not know this call.
	OrderSpread = Call[RepairRequest, RepairReply]{"/v2/spread", 1 << 20, 1 << 20}
	// AskForRoom is called by a keeper, and names lots with one copy or none for which no relay has room. The relay
	// promises nothing. If the network stays short of room, it may give up third copies of other lots for them.
	AskForRoom = Call[RepairRequest, RepairReply]{"/v2/ask-for-room", 1 << 20, 1 << 20}
)

// The limits of the lists below.
const (
	MaxOrders   = 1024
	MaxPeers    = 2 * statement.MaxCopies
	MaxSpots    = 8
	MaxRemnants = 8192
)

// A LotOrder is a lot and its other holders.
type LotOrder struct {
	Lot   int
	Peers codec.List[network.Peer]
}

// A CustodyRequest asks for a fresh record. A relay with no lot of the delivery
// refuses with [Unknown].
type CustodyRequest struct {
	Delivery delivery.ID
	Ticket   identity.Signature // a recipient's; zero from the sender or a relay
	Nonce    custody.Nonce
	Spots    codec.List[custody.Spot] `cbor:",omitempty"`
}

// RereadStands is the least time for which a holder says that nothing is left. A caller asks more often than that.
const RereadStands = 10 * time.Second

// A RereadReply says how many bytes a holder has yet to check. It withdraws the lots that it finds damaged.
type RereadReply struct{ Left int64 }

// A PassRequest is an audit of one spot, and the relay on the roster that it is for.
type PassRequest struct {
	Holder   identity.ID
	Delivery delivery.ID
	Nonce    custody.Nonce
	Spot     custody.Spot
}

// Custody returns the request that the holder gets.
func (p PassRequest) Custody() CustodyRequest {
	return CustodyRequest{Delivery: p.Delivery, Nonce: p.Nonce, Spots: []custody.Spot{p.Spot}}
}

// A CustodyReply is signed after the spots were read, so it leaves out a lot
// that they showed to be damaged.
type CustodyReply struct {
	Record    signed.Message              // custody.Record
	Proofs    codec.List[custody.Proof]   // one for each spot
	Placement custody.Placement           `cbor:",omitzero"`
	Draining  bool                        `cbor:",omitempty"`
	Filling   delivery.LotSet             // lots that it is still fetching
	Remnants  codec.List[custody.Remnant] `cbor:",omitempty"` // at most MaxRemnants
	// Unread says that the disk is slow, and the relay will check more of its lots if the user asks again.
	Unread bool `cbor:",omitempty"`
	// ReadAge is the longest time since the relay last read any of these lots in full, if it knows.
	ReadAge *time.Duration `cbor:",omitempty"`
	// Overdue says that the relay's scrub is far behind. The relay then sets Draining too, which every version of
	// baton treats as a source whose copies don't count.
	Overdue bool `cbor:",omitempty"`
	// AboveCapacity says that the relay holds more than its volunteer now gives. Shed has the lots that it therefore
	// wants copied elsewhere. It keeps each until k others have proved it, so only repair and surplus leave it out.
	AboveCapacity bool            `cbor:",omitempty"`
	Shed          delivery.LotSet `cbor:",omitzero"`
	// Placements are those of [Announcement]. Only the sender gets them, so that its next placement can name all their lots.
	Placements codec.List[custody.Placement] `cbor:",omitempty"`
}

// A RepairRequest is answered once the lots are queued, not once they are held.
type RepairRequest struct {
	Grant statement.Grant
	Lots  codec.List[RepairOrder]
}

// A RepairReply says which lots the relay now holds or is filling.
type RepairReply struct {
	Boot     roster.Boot
	Accepted delivery.LotSet
	Refusal  *Refusal `cbor:",omitempty"` // why the other lots were not accepted
}

// A RepairOrder asks for a copy of Lot from Peers or, with no peer left, for a
// rebuild from the other lots in Stripe.
type RepairOrder struct {
	LotOrder
	Stripe     codec.List[LotOrder] `cbor:",omitempty"`
	Endangered bool                 `cbor:",omitempty"`
	// InWave says that many holders have left at once. The lot gives way to lots that lose a holder meanwhile.
	InWave bool `cbor:",omitempty"`
	// Spare asks for one copy more than the sender did. It is heeded only while a draining relay holds the lot.
	Spare bool `cbor:",omitempty"`
	// Exposed asks for a third copy although room is short; see placement.Exposed. The relay checks that.
	Exposed bool `cbor:",omitempty"`
}

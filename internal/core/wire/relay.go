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

// The calls that a relay serves as a holder. Pieces travel apart: see [PiecePath].
var (
	// Hold is the sender's. It reserves lots, which the relay then fills from the
	// sender and from its peers. Repeating it replaces a lot's peers.
	Hold = Call[HoldRequest, HoldReply]{"/v2/hold", 4 << 20, 1 << 20}
	// Haves is a long poll for have-lists, by the sender and by fellow holders.
	Haves = Call[HavesRequest, HavesReply]{"/v2/haves", 256 << 10, 1 << 20}
	// Custody is a probe, an audit and a roll call.
	Custody = Call[CustodyRequest, CustodyReply]{"/v2/custody", 4 << 10, 1 << 20}
	// Mend is a keeper's request to become a holder of lots that are short.
	Mend = Call[MendRequest, HoldReply]{"/v2/mend", 1 << 20, 1 << 20}
)

// The limits of the lists below.
const (
	MaxOrders = 1024
	MaxPeers  = 2 * statement.MaxCopies
	MaxSpots  = 8
	MaxWait   = 20 * time.Second
)

// A HoldRequest may carry any mix of its three lists.
type HoldRequest struct {
	Grant statement.Grant
	Lots  codec.List[LotOrder]       `cbor:",omitempty"`
	Roots codec.List[signed.Message] `cbor:",omitempty"` // statement.StripeRoots of stripes in which the relay has lots
	// Placement has all that the sender has placed on the relay, Lots included.
	Placement custody.Placement `cbor:",omitzero"`
	Forget    delivery.LotSet   // lots that went elsewhere; dropped only if not yet signed for
	Urgent    bool              `cbor:",omitempty"` // the lots replace holders that fell out
}

// A LotOrder is a lot and its other holders.
type LotOrder struct {
	Lot   int
	Peers codec.List[network.Peer]
}

// A HoldReply says which lots the relay now holds or is filling.
type HoldReply struct {
	Boot     roster.Boot
	Accepted delivery.LotSet
	Refusal  *Refusal `cbor:",omitempty"` // why not the others
	Parts    bool     `cbor:",omitempty"` // it takes pieces in parts
}

// A HavesRequest is answered once the state of one of Lots has changed after
// version After, or Wait has passed. After 0, or another Boot, is answered at once.
type HavesRequest struct {
	Delivery delivery.ID
	Lots     delivery.LotSet
	Boot     roster.Boot
	After    uint64
	Wait     time.Duration
}

// A HavesReply covers the lots asked for. One that is in neither list is not
// reserved: the relay never took it, gave it up, or restarted.
type HavesReply struct {
	Boot    roster.Boot
	Version uint64
	Signed  delivery.LotSet // whole, checked and synced
	Filling codec.List[Have]
}

// A Have is the have-list of a lot that is not signed for yet.
type Have struct {
	_    struct{} `cbor:",toarray"`
	Lot  int
	Rows delivery.RowSet
}

// A CustodyRequest asks for a fresh record. A relay with no lot of the delivery
// refuses with [Unknown].
type CustodyRequest struct {
	Delivery delivery.ID
	Ticket   identity.Signature // a recipient's; zero from the sender or a relay
	Nonce    custody.Nonce
	Spots    codec.List[custody.Spot] `cbor:",omitempty"`
}

// A CustodyReply is signed after the spots were read, so it leaves out a lot
// that they showed to be damaged.
type CustodyReply struct {
	Record    signed.Message            // custody.Record
	Proofs    codec.List[custody.Proof] // one for each spot
	Placement custody.Placement         `cbor:",omitzero"`
	Draining  bool                      `cbor:",omitempty"`
	Filling   delivery.LotSet           // lots that it is still fetching
}

// A MendRequest is answered once the lots are queued, not once they are held.
type MendRequest struct {
	Grant statement.Grant
	Lots  codec.List[MendOrder]
}

// A MendOrder asks for a copy of Lot from Peers or, with no peer left, for a
// rebuild from the other lots in Stripe.
type MendOrder struct {
	LotOrder
	Stripe     codec.List[LotOrder] `cbor:",omitempty"`
	Endangered bool                 `cbor:",omitempty"`
}

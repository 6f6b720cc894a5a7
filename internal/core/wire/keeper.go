package wire

import (
	"time"

	"baton/internal/core/codec"
	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/roster"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
)

// The calls that a relay serves as a keeper.
var (
	// Announce is called by a holder, and carries the holder's own custody records.
	Announce = Call[AnnounceRequest, AnnounceReply]{"/v2/announce", 4 << 20, 1 << 20}
	// Publish is called by the sender. It carries a whole roll call, which tells the keeper of all holders.
	Publish = Call[PublishRequest, None]{"/v2/publish", 8 << 20, 1 << 10}
	// Lookup asks who holds a delivery's lots. It is for the sender, its recipients and relays. A keeper that has
	// not yet learned the holders refuses with [Unavailable].
	Lookup = Call[LookupRequest, LookupReply]{"/v2/lookup", 256 << 10, 16 << 20}
	// Remind is called by a record node on a delivery's first keeper. Without it, a delivery with no holder left
	// would have nobody to report it.
	Remind = Call[RemindRequest, RemindReply]{"/v2/remind", 1 << 20, 16 << 10}
	// Complain is called by a recipient, about a holder that has refused its download for a long time.
	Complain = Call[Complaint, None]{"/v2/complain", 1 << 10, 1 << 10}
)

// MaxReminders bounds each list of a [RemindRequest].
const MaxReminders = 128

// MaxAnnouncements bounds one [AnnounceRequest].
const MaxAnnouncements = 128

// An AnnounceRequest has one record for each of some deliveries.
type AnnounceRequest struct {
	Announcements codec.List[Announcement]
}

// An Announcement is a holder's record on one delivery.
type Announcement struct {
	Delivery  delivery.ID
	Record    signed.Message    // custody.Record
	Placement custody.Placement `cbor:",omitzero"`
	Grant     *statement.Grant  `cbor:",omitempty"` // unless the keeper has it
	// Placements are given if it takes several to name all the lots that the sender placed on the holder.
	Placements codec.List[custody.Placement] `cbor:",omitempty"`
	// Unattended says that, for all the holder knows, the sender is not placing lots.
	Unattended bool `cbor:",omitempty"`
}

// An AnnounceReply has one result for each announcement, in order.
type AnnounceReply struct {
	Boot    roster.Boot
	Results codec.List[AnnounceResult]
}

// An AnnounceResult is a refusal, or else the keeper's promise to probe the holder once in every Watch. The
// refusal [Unknown] asks for the grant.
type AnnounceResult struct {
	Watch   time.Duration `cbor:",omitempty"`
	Refusal *Refusal      `cbor:",omitempty"`
}

// A PublishRequest has the receipts of a clean roll call.
type PublishRequest struct {
	Grant      statement.Grant
	Receipts   codec.List[signed.Message]    // custody.Record
	Placements codec.List[custody.Placement] `cbor:",omitempty"`
}

// A RemindRequest names deliveries that are handed off and not released, and
// brings the grants of some more.
type RemindRequest struct {
	Deliveries codec.List[delivery.ID]     `cbor:",omitempty"`
	Grants     codec.List[statement.Grant] `cbor:",omitempty"`
}

// A RemindReply asks for the grants of the deliveries that the keeper does not know.
type RemindReply struct {
	Unknown codec.List[delivery.ID] `cbor:",omitempty"`
}

// A LookupRequest asks who holds some lots or, if it names none, any lot.
type LookupRequest struct {
	Delivery   delivery.ID
	Ticket     identity.Signature // a recipient's; zero from the sender or a relay
	Lots       delivery.LotSet
	Placements bool `cbor:",omitempty"` // also return the placements, which a new keeper and a record node want
	Summary    bool `cbor:",omitempty"` // also sum up all lots
}

// A LookupReply is a list of hints. Only the records and placements are signed.
type LookupReply struct {
	Records    codec.List[signed.Message]    // custody.Record, of holders that answer the keeper's probes
	Placements codec.List[custody.Placement] `cbor:",omitempty"`
	Repairers  codec.List[identity.ID]       `cbor:"Menders,omitempty"` // relays that are fetching the lots
	Uploaded   bool                          `cbor:",omitempty"`        // no lot still waits for its first holders
	Refusers   codec.List[identity.ID]       `cbor:",omitempty"`        // holders about which the keeper has lately had a [Complaint]
	Summary    *custody.Summary              `cbor:",omitempty"`        // if asked for, and the keeper can give one
}

// A Complaint names a holder that refuses downloads.
type Complaint struct {
	Delivery delivery.ID
	Ticket   identity.Signature // zero from the sender
	Holder   identity.ID
}

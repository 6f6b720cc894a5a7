package wire

import (
	"time"

	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/roster"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
)

// The calls that a relay serves as a keeper.
var (
	// Announce is a holder's. It brings the holder's own records.
	Announce = Call[AnnounceRequest, AnnounceReply]{"/v2/announce", 4 << 20, 1 << 20}
	// Publish is the sender's. It brings a whole roll call, which fills the keeper up.
	Publish = Call[PublishRequest, None]{"/v2/publish", 8 << 20, 1 << 10}
	// Lookup is for the sender, its recipients and relays. A keeper that has not
	// filled up refuses with [Unavailable].
	Lookup = Call[LookupRequest, LookupReply]{"/v2/lookup", 256 << 10, 16 << 20}
)

// MaxAnnouncements bounds one [AnnounceRequest].
const MaxAnnouncements = 128

// An AnnounceRequest has one record for each of some deliveries.
type AnnounceRequest struct {
	Announcements codec.List[Announcement]
}

// An Announcement is a holder's record on one delivery.
type Announcement struct {
	Delivery delivery.ID
	Record   signed.Message   // custody.Record
	Grant    *statement.Grant `cbor:",omitempty"` // unless the keeper has it
	// Unattended says that, for all the holder knows, the sender is not placing lots.
	Unattended bool `cbor:",omitempty"`
}

// An AnnounceReply has one result for each announcement, in order.
type AnnounceReply struct {
	Boot    roster.Boot
	Results codec.List[AnnounceResult]
}

// An AnnounceResult is a refusal, or else the keeper's word that it will probe
// the holder once in every Watch. [Unknown] asks for the grant.
type AnnounceResult struct {
	Watch   time.Duration `cbor:",omitempty"`
	Refusal *Refusal      `cbor:",omitempty"`
}

// A PublishRequest has the receipts of a clean roll call.
type PublishRequest struct {
	Grant    statement.Grant
	Receipts codec.List[signed.Message] // custody.Record
}

// A LookupRequest asks who holds some lots or, if it names none, any lot.
type LookupRequest struct {
	Delivery delivery.ID
	Ticket   identity.Signature // a recipient's; zero from the sender or a relay
	Lots     delivery.LotSet
}

// A LookupReply is a list of hints. Only the records are signed.
type LookupReply struct {
	Records  codec.List[signed.Message] // custody.Record, of holders that answer the keeper's probes
	Menders  codec.List[identity.ID]    `cbor:",omitempty"` // relays that are fetching the lots
	Uploaded bool                       `cbor:",omitempty"` // no lot still waits for its first holders
}

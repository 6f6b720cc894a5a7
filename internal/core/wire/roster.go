package wire

import (
	"time"

	"baton/internal/core/codec"
	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/roster"
	"baton/internal/core/signed"
)

// The calls that keep the roster.
var (
	// RecordDraw is a joining relay's bid for its volunteer's rank key.
	RecordDraw = Call[DrawRequest, record.RankAnswer]{"/v2/record/draw", 16 << 10, 16 << 10}
	// CheckIn puts a relay in a record node's view, or changes its entry, and returns
	// where it answered. [Unknown] means that the relay must join first.
	CheckIn = Call[CheckInRequest, roster.Reach]{"/v2/roster/check-in", 4 << 10, 512}
	// Watch asks a record node what changed in its view. It is for members only, and a
	// relay's is also its sign of life.
	Watch = Call[WatchRequest, WatchReply]{"/v2/roster/watch", 1 << 10, 24 << 20}
	// News returns the encoded [roster.News] of a signed [roster.Edition]. Its record node and all relays serve it, to
	// relays.
	News = Call[signed.Message, []byte]{"/v2/roster/news", 1 << 10, MaxNewsBytes + 16}
	// Source returns the IP address from which the call came.
	Source = Call[None, string]{"/v2/roster/source", 64, 128}
	// Clock returns a record node's or a relay's time, in Unix milliseconds.
	Clock = Call[None, int64]{"/v2/roster/clock", 64, 64}
	// DialBack is served by a relay. It shows that the relay can be called.
	DialBack = Call[None, roster.Boot]{"/v2/roster/dial-back", 64, 64}
	// Twin is served by a relay, only to its own key. Two processes that run from copies of one folder detect each
	// other through it.
	Twin = Call[Process, Process]{"/v2/roster/twin", 64, 64}
)

// MaxNewsBytes bounds the news of an edition.
const MaxNewsBytes = 4 << 20

// A Process is one start of a relay.
type Process struct {
	Boot    roster.Boot
	Started int64 // by its own clock, in Unix milliseconds
	Age     int64 `cbor:",omitempty"` // how many milliseconds it has run; earlier versions don't say
}

// InviteWithdrawn is the reason in a record node's refusal of a withdrawn member. Released nodes use the same words.
const InviteWithdrawn = "the network's operator has withdrawn the invite"

// Unreachable refuses a caller whose address failed the dial-back.
const Unreachable Code = "unreachable"

// A DrawRequest names the caller's invite, which must be spent on it.
type DrawRequest struct {
	Serial network.Serial
	Bid    record.RankBid
}

// A CheckInRequest describes the calling relay.
type CheckInRequest struct {
	Member   network.Membership
	Addr     string // a list of at most three; with no host, the caller's own address stands in
	Way      Way    `cbor:",omitzero"`
	Boot     roster.Boot
	Capacity int64
	Free     int64
	Withheld int64 `cbor:",omitempty"` // see [roster.Relay]
	Uplink   int64
	Draining bool           `cbor:",omitempty"`
	Drained  bool           `cbor:",omitempty"` // it has handed all its lots on, and leaves for good
	Away     roster.HourSet `cbor:",omitempty"`
	Backlog  Backlog
	Time     int64 // the relay's clock, in Unix seconds; only ever warned about
}

// A WatchRequest asks for the changes after From.
type WatchRequest struct {
	From roster.Cursor
	Wait bool        `cbor:",omitempty"` // hold the reply until there is news, or for Interval
	Boot roster.Boot `cbor:",omitzero"`  // a relay's
	// Editions says that the relay heeds the reply's Editions and Rest.
	Editions bool `cbor:",omitempty"`
}

// A WatchReply brings the caller's copy of a view up to At.
type WatchReply struct {
	At       roster.Cursor
	Delta    roster.Delta            `cbor:",omitzero"`
	Settled  bool                    `cbor:",omitempty"` // see roster.Opinion
	Released codec.List[delivery.ID] `cbor:",omitempty"` // hints, for relays in the view
	CheckIn  bool                    `cbor:",omitempty"` // the calling relay must check in again
	Interval time.Duration           // the longest that the next reply is held
	Backlog  Backlog                 // of all relays in the view
	Unknown  int                     `cbor:",omitempty"` // deliveries in custody that may be lost, since holders are silent
	Promised int64                   `cbor:",omitempty"` // the bytes that handed-off deliveries take on relays
	Layers   codec.List[int64]       `cbor:",omitempty"` // of Promised, without the zeros at the end; see admission.Promise
	Checked  *custody.Overview       `cbor:",omitempty"` // the evidence for the node's verdicts
	Gateways *signed.Message         `cbor:",omitempty"` // a network.GatewayList, for all but relays
	Time     int64                   // the node's clock, in Unix seconds; only ever warned about

	// Editions are signed [roster.Edition]s that take the caller on from At, the oldest first.
	Editions codec.List[signed.Message] `cbor:",omitempty"`
	// Rest says that the node holds no poll, and that the next is due after Interval.
	Rest bool `cbor:",omitempty"`
}

// ClockTolerance is how far clocks may differ before a warning. Nothing else
// depends on it.
const ClockTolerance = time.Minute

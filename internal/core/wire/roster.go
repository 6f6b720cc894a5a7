package wire

import (
	"cmp"
	"slices"
	"time"

	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/roster"
)

// The calls that keep the roster.
var (
	// RecordDraw is a joining relay's bid for its volunteer's rank key.
	RecordDraw = Call[DrawRequest, record.RankAnswer]{"/v2/record/draw", 16 << 10, 16 << 10}
	// CheckIn puts a relay in a record node's view, or changes its entry. [Unknown]
	// means that the relay must join first.
	CheckIn = Call[CheckInRequest, None]{"/v2/roster/check-in", 4 << 10, 64}
	// Watch asks a record node what changed in its view. It is for members only, and a
	// relay's is also its sign of life.
	Watch = Call[WatchRequest, WatchReply]{"/v2/roster/watch", 1 << 10, 24 << 20}
	// Source returns the IP address from which the call came.
	Source = Call[None, string]{"/v2/roster/source", 64, 128}
	// DialBack is served by a relay. It shows that the relay can be called.
	DialBack = Call[None, roster.Boot]{"/v2/roster/dial-back", 64, 64}
)

// Unreachable refuses a check-in whose address failed the dial-back.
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
	Boot     roster.Boot
	Capacity int64
	Free     int64
	Uplink   int64
	Draining bool `cbor:",omitempty"`
	Backlog  Backlog
	Time     int64 // the relay's clock, in Unix seconds; only ever warned about
}

// A Backlog counts the lots that keepers know to be short of copies.
type Backlog struct {
	_          struct{} `cbor:",toarray"`
	Lots       int
	Endangered int // of those, the ones close to loss
	Lost       int // beside those: lots that can be neither copied nor rebuilt just now

	// Each delivery is in one of these at most.
	EndangeredDeliveries, LostDeliveries int
}

// Plus returns b with times of other added.
func (b Backlog) Plus(other Backlog, times int) Backlog {
	return Backlog{
		Lots: b.Lots + times*other.Lots, Endangered: b.Endangered + times*other.Endangered, Lost: b.Lost + times*other.Lost,
		EndangeredDeliveries: b.EndangeredDeliveries + times*other.EndangeredDeliveries,
		LostDeliveries:       b.LostDeliveries + times*other.LostDeliveries,
	}
}

// Each returns the backlog that has f of each of b's figures.
func (b Backlog) Each(f func(int) int) Backlog {
	return Backlog{Lots: f(b.Lots), Endangered: f(b.Endangered), Lost: f(b.Lost), EndangeredDeliveries: f(b.EndangeredDeliveries), LostDeliveries: f(b.LostDeliveries)}
}

// MedianBacklog returns the median of each figure of one or more backlogs.
func MedianBacklog(backlogs []Backlog) Backlog {
	median := func(figure func(Backlog) int) int {
		return figure(slices.SortedFunc(slices.Values(backlogs), func(a, b Backlog) int { return cmp.Compare(figure(a), figure(b)) })[len(backlogs)/2])
	}
	return Backlog{
		Lots:                 median(func(b Backlog) int { return b.Lots }),
		Endangered:           median(func(b Backlog) int { return b.Endangered }),
		Lost:                 median(func(b Backlog) int { return b.Lost }),
		EndangeredDeliveries: median(func(b Backlog) int { return b.EndangeredDeliveries }),
		LostDeliveries:       median(func(b Backlog) int { return b.LostDeliveries }),
	}
}

// A WatchRequest asks for the changes after From.
type WatchRequest struct {
	From roster.Cursor
	Wait bool        `cbor:",omitempty"` // hold the reply until there is news, or for Interval
	Boot roster.Boot `cbor:",omitzero"`  // a relay's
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
	Time     int64                   // the node's clock, in Unix seconds; only ever warned about
}

// ClockTolerance is how far clocks may differ before a warning. Nothing else
// depends on it.
const ClockTolerance = time.Minute

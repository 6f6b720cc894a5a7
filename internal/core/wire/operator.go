package wire

import "baton/internal/core/identity"

// The calls for a relay's operator, who authenticates with the relay's own key.
var (
	Status = Call[None, RelayStatus]{"/v2/status", 16, 16 << 10}
	// Drain starts a drain, if none is running.
	Drain = Call[None, RelayStatus]{"/v2/drain", 16, 16 << 10}
)

// A RelayStatus is what a relay reports about itself. Sizes are in bytes.
type RelayStatus struct {
	ID       identity.ID `json:"id"`
	Capacity int64       `json:"capacity"`
	Used     int64       `json:"used"` // stored and reserved
	Free     int64       `json:"free"` // what it offers

	Deliveries int `json:"deliveries"`
	Lots       int `json:"lots"` // signed for
	Filling    int `json:"filling"`
	Damaged    int `json:"damaged"` // withdrawn and not repaired yet, or missing
	Missing    int `json:"missing"` // signed for, and not in the store
	Lost       int `json:"lost"`    // found deleted or damaged since the start
	Repairing  int `json:"mending"`

	Kept    int `json:"kept"`    // deliveries of which it is a keeper
	Backlog int `json:"backlog"` // their lots that are short

	Reach  ReachStatus  `json:"reach"`
	Uplink UplinkStatus `json:"uplink"`

	Trouble     string `json:"trouble,omitempty"`     // why its disk takes no lots
	Unreachable string `json:"unreachable,omitempty"` // why it is not on the roster
	Refused     bool   `json:"refused,omitempty"`     // the cause of Unreachable is its invite, and not its network

	Hours   string `json:"hours,omitempty"`   // in which it works, with their time zone
	Resting string `json:"resting,omitempty"` // why it is off the network, and until when
	Leaving string `json:"leaving,omitempty"` // the same, while it still hands its lots on

	Draining  bool `json:"draining"`
	DrainLeft int  `json:"drain_left"` // lots that lack enough other holders
	Drained   bool `json:"drained"`
	// PortNeeded says that the drain waits for another volunteer to open a port.
	PortNeeded bool `json:"port_needed,omitempty"`

	SentBytes     int64 `json:"sent_bytes"`
	ReceivedBytes int64 `json:"received_bytes"`
	UptimeSeconds int64 `json:"uptime_seconds"`

	MonthBytes   int64 `json:"month_bytes"` // both ways, with the packets' headers
	MonthlyLimit int64 `json:"monthly_limit"`
	Carried
}

// An UplinkStatus has the speeds of a relay's line, in bytes a second.
type UplinkStatus struct {
	Declared   int64 `json:"declared"` // 0 if the volunteer has named none
	Measured   int64 `json:"measured"` // 0 if the relay has not tested it
	Counted    int64 `json:"counted"`  // by the network: the lower of those, within the relay's limits
	Overstated bool  `json:"overstated,omitempty"`
}

// Carried is the bytes of pieces that a relay has served, over all its starts.
type Carried struct {
	ToRecipients int64 `json:"to_recipients"`
	ToRelays     int64 `json:"to_relays"`
}

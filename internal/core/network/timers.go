package network

import "time"

// Timers is the one table from which every protocol timer derives. None of
// them bounds a round trip: code that waits for an answer adds its own floor.
type Timers struct {
	CheckIn   time.Duration `json:"check_in"`   // between a relay's check-ins
	RelayDown time.Duration `json:"relay_down"` // silence after which a record node drops a relay from its view
	Debounce  time.Duration `json:"debounce"`   // least time between a relay's announcements of one delivery
	Announce  time.Duration `json:"announce"`   // between announcements when nothing changes
	Probe     time.Duration `json:"probe"`      // between a keeper's probes of a holder
	Grace     time.Duration `json:"grace"`      // how long a lot that is one copy short waits for a rebooting holder
	Turn      time.Duration `json:"turn"`       // how long a gap is left to each keeper before the next steps in
	Audit     time.Duration `json:"audit"`      // between a keeper's audits of a holder
	Scrub     time.Duration `json:"scrub"`      // in which a relay rereads all that it holds
	Reserve   time.Duration `json:"reserve"`    // after which a relay gives up an unsigned lot that gets no piece
	OfferHold time.Duration `json:"offer_hold"` // for which a record node holds space for an offer that lacks a quorum
	Gossip    time.Duration `json:"gossip"`     // between record nodes' merges, and their checks for releases
	Heartbeat time.Duration `json:"heartbeat"`  // between an uploading sender's signs of life
	Abandon   time.Duration `json:"abandon"`    // silence of the sender that ends an upload
}

// DefaultTimers returns the table with every timer divided by scale.
func DefaultTimers(scale int) Timers {
	second := time.Second / time.Duration(scale)
	minute, hour := 60*second, 3600*second
	return Timers{
		CheckIn:   15 * second,
		RelayDown: minute,
		Debounce:  2 * second,
		Announce:  hour,
		Probe:     minute,
		Grace:     2 * minute,
		Turn:      3 * minute,
		Audit:     10 * minute,
		Scrub:     24 * hour,
		Reserve:   30 * minute,
		OfferHold: 10 * second,
		Gossip:    10 * second,
		Heartbeat: 10 * minute,
		Abandon:   72 * hour,
	}
}

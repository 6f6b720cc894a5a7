package workload

import (
	"fmt"
	"io"
	"slices"
)

// WithHomes returns w with as many relays again, which are outbound-only. Each is like
// one of the first, and is struck likewise. So the reachable relays are those of w.
func (w Workload) WithHomes() Workload {
	reachable := len(w.Relays)
	w.Name, w.Relays, w.Faults = w.Name+"-homes", slices.Concat(w.Relays, w.Relays), slices.Clone(w.Faults)
	for i := range reachable {
		w.Relays[reachable+i].OutboundOnly = true
	}
	for _, f := range w.Faults {
		if f.Kind != RecordDies {
			f.Node, f.At = reachable+f.Node, w.Deliveries[f.Node%len(w.Deliveries)].Sender.At+LeastNeed/2
			w.Faults = append(w.Faults, f)
		}
	}
	sortFaults(w.Faults)
	return w
}

// Homes is what outbound-only relays have carried, and what that cost the others, in bytes.
type Homes struct {
	Stored   int64 `json:"stored"`   // on all relays, at the end
	Outbound int64 `json:"outbound"` // of that, on outbound-only ones
	Spliced  int64 `json:"spliced"`  // for senders, recipients and relays
	Holders  int   `json:"holders"`  // the relays that store more than their own few files
}

// Note adds one relay.
func (h *Homes) Note(outboundOnly bool, stored, spliced int64) {
	const ownFilesBytes = 1 << 20
	if h.Add(Homes{Stored: stored, Spliced: spliced}); outboundOnly {
		h.Outbound += stored
	}
	if stored > ownFilesBytes {
		h.Holders++
	}
}

// Add adds another run, or another part of one.
func (h *Homes) Add(other Homes) {
	*h = Homes{h.Stored + other.Stored, h.Outbound + other.Outbound, h.Spliced + other.Spliced, h.Holders + other.Holders}
}

// Shares returns the outbound-only relays' share of what is stored, and what was spliced
// as a share of what the recipients fetched.
func (h Homes) Shares(outcomes []Outcome) (stored, spliced float64) {
	var fetched int64
	for _, o := range outcomes {
		if !o.Sends() {
			fetched += o.Moved
		}
	}
	return float64(h.Outbound) / float64(h.Stored), float64(h.Spliced) / float64(fetched)
}

// Write prints those, if any relay was outbound-only.
func (h Homes) Write(to io.Writer, outcomes []Outcome) {
	if stored, spliced := h.Shares(outcomes); h.Outbound > 0 {
		fmt.Fprintf(to, "outbound-only relays: %.1f%% of what is stored; spliced: %.1f%% of what recipients fetched; in all runs together, %d relays hold over 1 MiB\n", 100*stored, 100*spliced, h.Holders)
	}
}

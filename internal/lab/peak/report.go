package peak

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

// A Role is a user's part in a delivery.
type Role string

// The roles.
const (
	Sender    Role = "sender"
	Recipient Role = "recipient"
)

// A Transfer is one timed command.
type Transfer struct {
	Role       Role    `json:"role"`
	Host       string  `json:"host"`
	Link       Link    `json:"mbit"`
	Bytes      int64   `json:"bytes"`
	At         float64 `json:"at"` // seconds into the run
	Stretch    float64 `json:"stretch"`
	Moved      float64 `json:"moved"` // socket bytes for each byte of the package
	Idle       Idle    `json:"idle"`
	Unfinished bool    `json:"unfinished,omitempty"`

	start, end time.Time
	peakBytes  int64
}

// A Spread sums up the stretch of one role. With under 100 transfers, P99 is the worst.
type Spread struct {
	Count     int     `json:"count"`
	P50       float64 `json:"p50"`
	P90       float64 `json:"p90"`
	P99       float64 `json:"p99"`
	PeakBytes int64   `json:"peak_bytes"` // the most memory that one took
}

// A Report is the outcome of a run in which every finished download was right.
// Shares of links and cores are those of their busiest five seconds.
type Report struct {
	Workload   string  `json:"workload"`
	Seed       uint64  `json:"seed"`
	Senders    Spread  `json:"senders"`
	Recipients Spread  `json:"recipients"`
	Unfinished int     `json:"unfinished"`
	Admitted   float64 `json:"admitted"`    // the share of the offered bytes that was handed off
	Left       float64 `json:"relays_left"` // the share of the relays
	Demand     float64 `json:"demand"`      // see [Workload.Demand], as a share of the relays' uplink
	Uplink     float64 `json:"uplink_used"`
	CPU        float64 `json:"cpu_used"`

	// UplinkByLink is Uplink for the relays of each speed.
	UplinkByLink map[string]float64 `json:"uplink_used_by_mbit"`
	// Transfers are in order of stretch, the worst first.
	Transfers []Transfer `json:"-"`
}

func round(x float64) float64 { return math.Round(x*1000) / 1000 }

func (r *run) report(w Workload, all readings) Report {
	report := Report{
		Workload: w.Name, Seed: w.Seed, Transfers: r.transfers, UplinkByLink: map[string]float64{},
		Demand: round(float64(w.Demand() / w.Uplink())), CPU: round(all.busiest(cpuShare)),
	}
	var staying []*host
	for _, n := range r.relays {
		if !n.left {
			staying = append(staying, r.hub.hosts[n.Host.Name])
		}
	}
	report.Left = round(1 - float64(len(staying))/float64(len(r.relays)))
	report.Uplink = round(all.busiest(uplinkShare(staying)))
	for _, link := range slices.Compact(slices.Clone(w.Relays)) {
		alike := slices.DeleteFunc(slices.Clone(staying), func(h *host) bool { return h.link != link })
		if len(alike) > 0 {
			report.UplinkByLink[fmt.Sprintf("%.0f", link)] = round(all.busiest(uplinkShare(alike)))
		}
	}
	for i, t := range r.transfers {
		r.transfers[i].Idle = all.idle(t.Link, t.start, t.end, func(r reading) float64 {
			if t.Role == Sender {
				return r.up[t.Host]
			}
			return r.down[t.Host]
		})
	}
	report.sumUp()
	return report
}

func (r *Report) sumUp() {
	slices.SortFunc(r.Transfers, func(a, b Transfer) int { return cmp.Compare(b.Stretch, a.Stretch) })
	var offered, admitted int64
	for _, t := range r.Transfers {
		if t.Role == Sender {
			offered += t.Bytes
		}
		if t.Unfinished {
			r.Unfinished++
		} else if t.Role == Sender {
			admitted += t.Bytes
		}
	}
	r.Admitted = round(float64(admitted) / float64(offered))
	r.Senders, r.Recipients = spread(r.of(Sender)), spread(r.of(Recipient))
}

func (r *Report) of(role Role) []Transfer {
	return slices.DeleteFunc(slices.Clone(r.Transfers), func(t Transfer) bool { return t.Role != role })
}

func spread(worstFirst []Transfer) Spread {
	s := Spread{Count: len(worstFirst)}
	if s.Count == 0 {
		return s
	}
	rank := func(percent int) float64 { return worstFirst[s.Count*(100-percent)/100].Stretch }
	s.P50, s.P90, s.P99 = rank(50), rank(90), rank(99)
	for _, t := range worstFirst {
		s.PeakBytes = max(s.PeakBytes, t.peakBytes)
	}
	return s
}

// Text returns a table of each role's worst transfers, with where their time went.
func (r *Report) Text(worst int) string {
	var text strings.Builder
	text.WriteString("who host Mbit/s MB start stretch moved idle:head,middle,tail\n")
	for _, role := range []Role{Sender, Recipient} {
		transfers := r.of(role)
		for _, t := range transfers[:min(worst, len(transfers))] {
			fmt.Fprintf(&text, "%s %s %.0f %d %.0f %.3f %.3f %.1f,%.1f,%.1f\n",
				t.Role, t.Host, t.Link, t.Bytes/1e6, t.At, t.Stretch, t.Moved, t.Idle.Head, t.Idle.Middle, t.Idle.Tail)
		}
	}
	return text.String()
}

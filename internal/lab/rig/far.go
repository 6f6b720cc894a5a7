package rig

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"time"

	"baton/internal/lab/rig/lines"
	"baton/internal/lab/workload"
)

// farTrips are the round trips between the three sites.
var farTrips = [][]time.Duration{
	{0, 80 * time.Millisecond, 160 * time.Millisecond},
	{80 * time.Millisecond, 0, 250 * time.Millisecond},
	{160 * time.Millisecond, 250 * time.Millisecond, 0},
}

// Far is like deliveries at once over long, lossy or broken lines.
type Far struct {
	Seed                uint64
	Bytes               int64
	Senders, Recipients int    // each sender has recipients of its own
	Source              string // a file to send in place of Bytes of new data
	Downloads           string // see [Plan]
	Copies              int    // or 0
	SendOnly            bool
	Timeout             time.Duration // of one command

	Users
	Mbit        float64 // of each user
	LossPercent float64

	Queue      time.Duration // of every line
	Congestion string        // of every host

	Relays        int
	Outbound      int     // of those, behind routers that keep ports
	RelayMbit     float64 // 0 is 1,000, or at sites a mix of 100, 250 and 600
	Sites         bool
	BrokenPercent float64 // of the relays
	Kill          int     // relays, after the handoff
}

// Plan returns f as a workload.
func (f Far) Plan() Plan {
	const nodeMTU = 9000 // which spares the machine
	p := Plan{
		Workload: workload.Workload{Seed: f.Seed, TimeScale: 1, Timeout: f.Timeout}, RoundTrips: farTrips, Congestion: f.Congestion, NodeMTU: nodeMTU,
		Users: f.Users, Broken: map[int]bool{}, Source: f.Source, Downloads: f.Downloads, Copies: cmp.Or(f.Copies, workload.Copies), SendFlags: []string{"--verbose"},
		InStages: true, Kill: f.Kill, WatchRepair: f.Kill > 0, SendOnly: f.SendOnly,
	}
	if p.Users.Loss = f.LossPercent / 100; f.Kill > 0 {
		p.TimeScale = workload.TimeScale
	}
	sites, rates := 1, []float64{lines.FastMbit}
	if f.Sites {
		sites, rates = len(farTrips), []float64{250, 100, 600, 250, 100, 250, 600, 250, 100, 250}
	}
	line := func(site int, mbit float64) workload.Line {
		return workload.Line{Region: site % sites, Mbit: mbit, Queue: f.Queue}
	}
	for i := range workload.RecordNodes {
		p.Records = append(p.Records, line(i, lines.FastMbit))
	}
	for i, rank := range rand.New(rand.NewPCG(f.Seed, 0)).Perm(f.Relays) {
		p.Relays = append(p.Relays, workload.Relay{Line: line(i, cmp.Or(f.RelayMbit, rates[i%len(rates)])), OutboundOnly: i >= f.Relays-f.Outbound})
		if rank < int(math.Ceil(float64(f.Relays)*f.BrokenPercent/100)) {
			p.Broken[i] = true
		}
	}
	for i := range f.Senders {
		d := workload.Delivery{Bytes: f.Bytes, Sender: workload.Trip{Line: line(i, f.Mbit)}}
		for user := range f.Recipients {
			d.Recipients = append(d.Recipients, workload.Trip{Line: line(i+1+user, f.Mbit)})
		}
		p.Deliveries = append(p.Deliveries, d)
	}
	return p
}

// A FarTransfer is one timed command. Moved and Wire are in packages.
type FarTransfer struct {
	Host    string  `json:"host"`
	Site    int     `json:"site"`
	Seconds float64 `json:"seconds"`
	// Stretch is the time over what plain TCP needs for the package on a full line.
	Stretch float64 `json:"stretch"`
	// Trips is the time in round trips of the user's line, or 0 if that has no delay.
	Trips float64 `json:"round_trips"`
	Moved float64 `json:"moved"` // through the command's sockets
	Wire  float64 `json:"wire"`  // over its line, with headers and what TCP sent again
	Usual float64 `json:"usual"` // the share of the line that its median second filled
	// Neighbour is the Mbit/s of one other connection on its line.
	Neighbour float64 `json:"neighbour,omitempty"`
	// Direct is the share of Wire that came straight from outbound-only relays.
	Direct float64 `json:"direct,omitempty"`
	Cost
	Failure string `json:"failure,omitempty"`
}

// A FarReport is the figures of a run.
type FarReport struct {
	Seed     uint64        `json:"seed"`
	Sends    []FarTransfer `json:"sends"`
	Copies   float64       `json:"copies"` // on the relays' disks after the last handoff
	Repair   *Repair       `json:"repair,omitempty"`
	Receives []FarTransfer `json:"receives"`
}

// Report returns the figures of a run of f's plan.
func (f Far) Report(played Played) FarReport {
	const tcpIPBytes = 52
	size, rate := float64(f.Bytes), f.Mbit*1e6/8
	r := FarReport{Seed: f.Seed, Copies: round(float64(played.StoredBytes) / size / float64(f.Senders)), Repair: played.Repair}
	for _, trip := range played.Trips {
		seconds := trip.Wait.Seconds()
		t := FarTransfer{
			Host: trip.Host, Site: trip.Line.Region, Seconds: round(seconds), Stretch: round(seconds * rate * float64(f.MTU-tcpIPBytes) / float64(f.MTU) / size),
			Moved: round(float64(trip.Moved) / size), Wire: round(float64(trip.Wire) / size), Usual: round(float64(trip.Usual) / rate),
			Cost: Cost{round(trip.CPUSeconds), trip.PeakBytes}, Failure: trip.Error, Neighbour: round(float64(trip.Neighbour) * 8 / 1e6 / seconds), Direct: round(float64(trip.Direct) / float64(max(trip.Wire, 1))),
		}
		if f.Trip > 0 {
			t.Trips = round(seconds / f.Trip.Seconds())
		}
		if trip.Sends() {
			r.Sends = append(r.Sends, t)
		} else {
			r.Receives = append(r.Receives, t)
		}
	}
	return r
}

// Text returns a line for each transfer.
func (r FarReport) Text() string {
	var text strings.Builder
	list := func(verb string, transfers []FarTransfer) {
		for _, t := range transfers {
			fmt.Fprintf(&text, "%-7s %-7s site %d %7.2f s, stretch %.3f, %.1f round trips, moved %.3f, wire %.3f, usually %.2f of the link, %.1f CPU s, %d MB",
				verb, t.Host, t.Site, t.Seconds, t.Stretch, t.Trips, t.Moved, t.Wire, t.Usual, t.CPUSeconds, t.PeakBytes/1e6)
			if t.Direct > 0 {
				fmt.Fprintf(&text, ", %.1f%% straight from outbound-only relays", 100*t.Direct)
			}
			if t.Neighbour > 0 {
				fmt.Fprintf(&text, ", beside %.2f Mbit/s", t.Neighbour)
			}
			if t.Failure != "" {
				text.WriteString(" FAILED: " + t.Failure)
			}
			text.WriteString("\n")
		}
	}
	list("send", r.Sends)
	fmt.Fprintf(&text, "%.3f copies on disk\n", r.Copies)
	if r.Repair != nil {
		fmt.Fprintln(&text, r.Repair)
	}
	list("receive", r.Receives)
	return text.String()
}

package rig

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"baton/internal/lab/rig/history"
	"baton/internal/lab/workload"
)

// A Bench is like deliveries at once over loopback, each with users of its own.
type Bench struct {
	Bytes      int64         `json:"bytes"`
	Files      int           `json:"files"` // 1 sends a file, and more a folder
	Relays     int           `json:"relays"`
	Deliveries int           `json:"deliveries"`
	Recipients int           `json:"recipients"` // they fetch at the same time
	Limit      int64         `json:"limit"`      // each client's, in bytes a second; 0 is none
	Kill       int           `json:"killed"`     // of the fullest relays, between handoff and fetch
	Seed       uint64        `json:"seed"`
	Rest       time.Duration `json:"-"` // see [Plan]
}

// A BenchReport has the figures of one run. Those of senders and recipients are of the worst one.
type BenchReport struct {
	Bench
	HandoffSeconds float64 `json:"handoff_seconds"`
	FetchSeconds   float64 `json:"fetch_seconds"`
	SentBytes      int64   `json:"sent_bytes"`
	ReceivedBytes  int64   `json:"received_bytes"`
	StoredBytes    int64   `json:"stored_bytes"` // on all relays, at the handoff

	Sender      Cost  `json:"sender"`
	Recipient   Cost  `json:"recipient"`
	RelayCost   Cost  `json:"relay"`
	RecordsCost Cost  `json:"record_node"`
	Idle        *Idle `json:"idle_relay,omitempty"`
}

// Plan returns b as a workload.
func (b Bench) Plan() Plan {
	const noLimit = 1e6 // Mbit/s, which nothing enforces
	line := workload.Line{Mbit: noLimit}
	trip := workload.Trip{Line: line}
	p := PlanOf(workload.Workload{
		Seed: b.Seed, Records: slices.Repeat([]workload.Line{line}, workload.RecordNodes),
		Relays:     slices.Repeat([]workload.Relay{{Line: line, DiskBytes: 4*b.Bytes*int64(b.Deliveries) + 10e9}}, b.Relays),
		Deliveries: slices.Repeat([]workload.Delivery{{Bytes: b.Bytes, Sender: trip, Recipients: slices.Repeat([]workload.Trip{trip}, b.Recipients)}}, b.Deliveries),
	})
	p.TimeScale, p.Files, p.InStages, p.Kill, p.Rest = 1, b.Files, true, b.Kill, b.Rest
	// It is baton's own timeout that turns a hang into a failure, whatever the size.
	p.Timeout, p.SendFlags, p.Flags = 1000*time.Hour, nil, []string{"--timeout", "2m", "--limit", strconv.FormatInt(b.Limit, 10)}
	return p
}

// Run fails unless every recipient gets exactly the package and the record says
// so. Starting the nodes, and making and checking the data, are not timed.
func (b Bench) Run(ctx context.Context, stage Stage) (BenchReport, error) {
	stage.Loopback = true
	played, err := Play(ctx, stage, b.Plan())
	if err != nil {
		return BenchReport{}, err
	}
	r := BenchReport{Bench: b, StoredBytes: played.StoredBytes, RelayCost: played.Relays, RecordsCost: played.Records, Idle: played.Idle}
	for _, t := range played.Trips {
		seconds, bytes, cost := &r.FetchSeconds, &r.ReceivedBytes, &r.Recipient
		if t.Sends() {
			seconds, bytes, cost = &r.HandoffSeconds, &r.SentBytes, &r.Sender
		}
		*seconds, *bytes = max(*seconds, t.Wait.Seconds()), max(*bytes, t.Moved)
		*cost = Cost{max(cost.CPUSeconds, t.CPUSeconds), max(cost.PeakBytes, t.PeakBytes)}
	}
	if err := played.Err(); err != nil {
		return r, err
	}
	return r, played.allDelivered()
}

func (p *Played) allDelivered() error {
	for _, e := range p.Events {
		if c := e.Command; c != nil && c.Verb == history.Status && c.Code == 0 && c.Results[0].State != "delivered" {
			return fmt.Errorf("the record says %s after every recipient was told that it is complete", c.Results[0].State)
		}
	}
	return nil
}

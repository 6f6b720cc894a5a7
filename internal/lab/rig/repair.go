package rig

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"baton/internal/lab/cluster"
	"baton/internal/lab/rig/lines"
	"baton/internal/lab/workload"
	"baton/internal/system/wait"
)

// A Repair is how the relays made good the loss of some, and what that did to their lines.
type Repair struct {
	Seconds float64 `json:"seconds"` // from its first packets
	// Busy is the share of the fuller direction of a line that was used, on average over the relays.
	Busy float64 `json:"busy"`
	// What the queues of a relay's line added to a ping, in milliseconds.
	Median float64 `json:"ping_median"`
	P95    float64 `json:"ping_p95"`
	P99    float64 `json:"ping_p99"`
	Most   float64 `json:"ping_most"`
}

func (r Repair) String() string {
	return fmt.Sprintf("repair took %.1f s on %.0f%% of a link, and added to a ping %.0f ms at the median, %.0f at p95, %.0f at p99 and %.0f at most",
		r.Seconds, 100*r.Busy, r.Median, r.P95, r.P99, r.Most)
}

// watchRepair kills the fullest relays, and watches the others' lines until every lot of one delivery has its copies again.
func (r *run) watchRepair(ctx context.Context) error {
	const every, begunBytes = 10 * time.Millisecond, 1 << 20
	ctx, cancel := context.WithTimeout(ctx, r.Timeout)
	defer cancel()
	live, before := r.relays, map[*lines.Port][2]int64{}
	mark := func() {
		for _, p := range live {
			sent, received := p.Moved()
			before[p] = [2]int64{sent, received}
		}
	}
	moved := func() (bytes int64) {
		for _, p := range live {
			sent, received := p.Moved()
			bytes += max(sent-before[p][0], received-before[p][1])
		}
		return bytes
	}
	for moved() > begunBytes && ctx.Err() == nil { // spare holders of the upload may still be filling
		mark()
		_ = wait.Sleep(ctx, time.Second)
	}
	r.killFullest()
	live = slices.DeleteFunc(slices.Clone(live), func(p *lines.Port) bool { return !r.network.Relays[slices.Index(r.relays, p)].Alive() })
	short := func() bool {
		held := map[int]int{}
		for _, n := range cluster.Live(processes(r.network.Relays)) {
			for lot := range n.SignedLots() {
				held[lot]++
			}
		}
		return slices.ContainsFunc(slices.Collect(maps.Values(held)), func(copies int) bool { return copies < r.Copies })
	}
	mark()
	var began time.Time
	var pings []float64
	for tick := 0; tick%25 != 0 || short(); tick++ {
		if wait.Sleep(ctx, every) != nil {
			return errors.New("repair did not end in time")
		}
		if moved() < begunBytes*int64(len(live)) {
			began = time.Now()
			continue
		}
		for _, p := range live {
			pings = append(pings, p.Backlog().Seconds()*1000)
		}
	}
	if len(pings) == 0 {
		return errors.New("there was too little to repair")
	}
	at := func(share float64) float64 { return round(workload.Quantile(pings, share)) }
	seconds := time.Since(began).Seconds()
	busy := float64(moved()) * 8 / 1e6 / float64(len(live)) / seconds / live[0].Mbit
	r.note(func(p *Played) { p.Repair = &Repair{round(seconds), round(busy), at(0.5), at(0.95), at(0.99), at(1)} })
	return nil
}

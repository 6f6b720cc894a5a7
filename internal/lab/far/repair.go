package far

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"baton/internal/lab/cluster"
	"baton/internal/system/progress"
)

// A Repair is how the relays made good the loss of some, and what that did to their links.
type Repair struct {
	Seconds float64 `json:"seconds"` // from its first packets
	// Busy is the share of the fuller direction of a link that was used, on average over the relays.
	Busy float64 `json:"busy"`
	// What the queues of a relay's link added to a ping, in milliseconds.
	Median float64 `json:"ping_median"`
	P95    float64 `json:"ping_p95"`
	P99    float64 `json:"ping_p99"`
	Most   float64 `json:"ping_most"`
}

func (r Repair) String() string {
	return fmt.Sprintf("repair took %.1f s on %.0f%% of a link, and added to a ping %.0f ms at the median, %.0f at p95, %.0f at p99 and %.0f at most",
		r.Seconds, 100*r.Busy, r.Median, r.P95, r.P99, r.Most)
}

// repair kills some relays, and watches the others' links until every lot has its copies again.
func (r *run) repair(ctx context.Context, f *fabric) (*Repair, error) {
	const every, copies, begunBytes = 10 * time.Millisecond, 3, 1 << 20
	ctx, cancel := context.WithTimeout(ctx, r.Timeout)
	defer cancel()
	live := len(r.relays) - r.Kill
	before := make([][2]int64, live)
	mark := func() {
		for i, p := range r.relays[:live] {
			before[i] = [2]int64{p.sent.Load(), p.received.Load()}
		}
	}
	moved := func() (bytes int64) {
		for i, p := range r.relays[:live] {
			bytes += max(p.sent.Load()-before[i][0], p.received.Load()-before[i][1])
		}
		return bytes
	}
	for moved() > begunBytes && ctx.Err() == nil { // spare holders of the upload may still be filling
		mark()
		_ = progress.Sleep(ctx, time.Second)
	}
	for _, victim := range r.network.Relays[live:] {
		if err := victim.Signal(os.Kill); err != nil {
			return nil, err
		}
	}
	short := func() bool {
		held := map[int]int{}
		for _, n := range r.network.Relays[:live] {
			for lot := range (&cluster.Node{Dir: n.Dir}).SignedLots() {
				held[lot]++
			}
		}
		for _, n := range held {
			if n < copies {
				return true
			}
		}
		return false
	}
	mark()
	var began time.Time
	var pings []float64
	for tick := 0; tick%25 != 0 || short(); tick++ {
		if progress.Sleep(ctx, every) != nil {
			return nil, errors.New("repair did not end in time")
		}
		if moved() < begunBytes*int64(live) {
			began = time.Now()
			continue
		}
		for _, p := range r.relays[:live] {
			pings = append(pings, (p.up.backlog(f.now())+p.down.backlog(f.now())).Seconds()*1000)
		}
	}
	if len(pings) == 0 {
		return nil, errors.New("there was too little to repair")
	}
	slices.Sort(pings)
	at := func(share float64) float64 { return round(pings[int(share*float64(len(pings)-1))]) }
	seconds := time.Since(began).Seconds()
	return &Repair{round(seconds), round(float64(moved()) / float64(live) / seconds / r.relays[0].up.bytesPerSecond), at(0.5), at(0.95), at(0.99), at(1)}, nil
}

package seeded

import (
	"fmt"
	"io"
	"slices"
	"time"

	"baton/internal/engine/download"
	"baton/internal/engine/hold"
	"baton/internal/lab/seeded/world"
	"baton/internal/lab/workload"
)

// A Window is a time in the middle of transfers that are too long to play whole.
type Window struct {
	Lasts time.Duration
	// Sends and Receives have each user's line rate over the rate that it got: the stretch of a transfer that went on so.
	Sends, Receives []float64
	// These are in bytes of TCP payload. Got is what recipients kept, Uplink what all relays' lines could have
	// carried, and Carried what the relays' machines sent.
	Got, Uplink, Carried float64
	// Bound is [Network.fluidBound].
	Bound float64
	// Left and Repairs count the relays that have left and the lots that have been repaired, since the run's start.
	Left, Repairs int
	// Conns and Memory are the most that a user has had.
	Conns, Memory int
}

// arrived returns the bytes of the package that have crossed the user's line. For a recipient that includes those
// of pieces that are not yet whole and those in its sockets, which vary by a hundredth of a minute's bytes.
func (t *Transfer) arrived() float64 {
	if t.Sends() {
		return float64(t.Kept) / t.withParity()
	}
	m, running := t.inner.(*download.Machine)
	if !running {
		return float64(t.Kept)
	}
	return float64(t.Kept + min(max(m.Totals().Kept-t.Kept, 0), int64(t.Memory)) + t.Unread())
}

func (net *Network) uplinkCarried() (bytes float64) {
	for _, r := range net.Relays {
		up, _ := r.Carried()
		bytes += world.PayloadRate(8 * float64(up))
	}
	return bytes
}

// watch plays a window, and returns each transfer's stretch in it.
func (net *Network) watch(lasts time.Duration) func(*Transfer) float64 {
	w := &Window{Lasts: lasts, Bound: net.fluidBound(), Carried: -net.uplinkCarried()}
	before := map[*Transfer]float64{}
	for _, t := range net.Transfers {
		before[t] = t.arrived()
	}
	_ = net.Finish(lasts) // a broken promise stays, and is reported at the run's end
	stretch := func(t *Transfer) float64 {
		return t.Trip.PayloadRate() * lasts.Seconds() / max(t.arrived()-before[t], 1)
	}
	for _, t := range net.Transfers {
		if t.Err != nil {
			t.Breakf("failed: %w", t.Err)
		}
		if w.Conns, w.Memory = max(w.Conns, t.PeakConns), max(w.Memory, t.PeakMemory); t.Sends() {
			w.Sends = append(w.Sends, stretch(t))
		} else {
			w.Receives, w.Got = append(w.Receives, stretch(t)), w.Got+t.arrived()-before[t]
		}
	}
	for _, r := range net.Relays {
		if r.left {
			w.Left++
		} else {
			w.Uplink += r.plan.PayloadRate() * lasts.Seconds()
		}
		w.Repairs += r.Repairs[hold.Copied] + r.Repairs[hold.Rebuilt]
	}
	w.Carried += net.uplinkCarried()
	net.window = w
	return stretch
}

func (w *Window) report(to io.Writer, seed uint64) {
	fmt.Fprintf(to, "seed %d, over %v:\n", seed, w.Lasts)
	stretches := func(kind string, all []float64) {
		if len(all) > 0 {
			fmt.Fprintf(to, "  %d %s: median stretch %.4f, p90 %.4f, p99 %.4f, worst %.4f\n", len(all), kind,
				workload.Quantile(all, 0.5), workload.Quantile(all, 0.9), workload.Quantile(all, 0.99), slices.Max(all))
		}
	}
	stretches("receives", w.Receives)
	stretches("sends", w.Sends)
	if len(w.Receives) > 0 {
		fmt.Fprintf(to, "  recipients get %.1f Gbit/s, or %.1f%% of all uplink; their holders could carry %.2f times what they ask; relays send %.2f bytes for each that they keep\n",
			w.Got/w.Lasts.Seconds()/world.PayloadRate(1e9), 100*w.Got/w.Uplink, w.Bound, w.Carried/w.Got)
	}
	fmt.Fprintf(to, "  %d relays have left, and %d lots were repaired; a user has at most %d connections and %d MB in buffers\n", w.Left, w.Repairs, w.Conns, w.Memory/1e6)
}

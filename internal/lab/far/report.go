package far

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"baton/internal/lab/cluster"
)

// tcpIPBytes are the headers of a packet.
const tcpIPBytes = 52

// A Transfer is one timed command. Moved and Wire are in packages.
type Transfer struct {
	Host    string  `json:"host"`
	Site    int     `json:"site"`
	Seconds float64 `json:"seconds"`
	// Stretch is the time over what plain TCP needs for the package on a full link.
	Stretch float64 `json:"stretch"`
	// Trips is the time in round trips of the user's link, or 0 if that has no delay.
	Trips      float64 `json:"round_trips"`
	Moved      float64 `json:"moved"` // through the command's sockets
	Wire       float64 `json:"wire"`  // over its link, with headers and what TCP sent again
	Usual      float64 `json:"usual"` // the share of the link that its median second filled
	CPUSeconds float64 `json:"cpu_seconds"`
	PeakBytes  int64   `json:"peak_bytes"`
	Failure    string  `json:"failure,omitempty"`

	delivery string
}

// A Report is the outcome of a run in which every finished download was right.
type Report struct {
	Seed     uint64     `json:"seed"`
	Sends    []Transfer `json:"sends"`
	Copies   float64    `json:"copies"` // on the relays' disks after the last handoff
	Repair   *Repair    `json:"repair,omitempty"`
	Receives []Transfer `json:"receives"`
}

func round(x float64) float64 { return math.Round(x*1000) / 1000 }

func (c Config) measure(at *port, result cluster.Result, socketBytes, wireBytes int64) Transfer {
	size, seconds := float64(c.Bytes), result.Wall.Seconds()
	payloadRate := c.Mbit * 1e6 / 8 * float64(c.MTU-tcpIPBytes) / float64(c.MTU)
	t := Transfer{
		Host: at.Name, Site: at.site, Seconds: round(seconds), Stretch: round(seconds * payloadRate / size),
		Moved: round(float64(socketBytes) / size), Wire: round(float64(wireBytes) / size),
		CPUSeconds: round(result.CPU.Seconds()), PeakBytes: result.PeakBytes,
	}
	if c.Trip > 0 {
		t.Trips = round(seconds / c.Trip.Seconds())
	}
	return t
}

// usualRate watches a count until the result is called, which returns its median gain in a second.
func usualRate(count *atomic.Int64) func() float64 {
	stop, median := make(chan struct{}), make(chan float64)
	go func() {
		var gains []float64
		seconds := time.NewTicker(time.Second)
		defer seconds.Stop()
		for last, since := count.Load(), time.Now(); ; {
			select {
			case <-seconds.C:
				now := count.Load()
				gains = append(gains, float64(now-last)/time.Since(since).Seconds())
				last, since = now, time.Now()
			case <-stop:
				gains = append(gains, 0) // for the part of a second
				slices.Sort(gains)
				median <- gains[len(gains)/2]
				return
			}
		}
	}()
	return func() float64 {
		close(stop)
		return <-median
	}
}

// Failures counts the commands that did not succeed.
func (r Report) Failures() int {
	return len(slices.DeleteFunc(slices.Concat(r.Sends, r.Receives), func(t Transfer) bool { return t.Failure == "" }))
}

// Text returns a line for each transfer.
func (r Report) Text() string {
	var text strings.Builder
	list := func(verb string, transfers []Transfer) {
		for _, t := range transfers {
			fmt.Fprintf(&text, "%-7s %-7s site %d %7.2f s, stretch %.3f, %.1f round trips, moved %.3f, wire %.3f, usually %.2f of the link, %.1f CPU s, %d MB",
				verb, t.Host, t.Site, t.Seconds, t.Stretch, t.Trips, t.Moved, t.Wire, t.Usual, t.CPUSeconds, t.PeakBytes/1e6)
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

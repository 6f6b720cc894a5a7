package workload

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"text/tabwriter"
	"time"
)

// Sender stands in an [Outcome] where a recipient has its number.
const Sender = -1

// An Outcome is how one trip went, on any host.
type Outcome struct {
	Seed      uint64        `json:"seed"`
	Delivery  int           `json:"delivery"`
	Recipient int           `json:"recipient"`
	Bytes     int64         `json:"bytes"` // of the package
	Line      Line          `json:"link"`
	Started   time.Duration `json:"started"`
	Wait      time.Duration `json:"wait"`
	Moved     int64         `json:"moved"`           // TCP payload in the package's direction, without what TCP sent again
	Error     string        `json:"error,omitempty"` // why it failed, or did not end
}

// Sends reports whether the trip was a sender's.
func (o Outcome) Sends() bool { return o.Recipient == Sender }

// Needs returns the time that the package needs on the user's line.
func (o Outcome) Needs() time.Duration { return o.Line.Needs(o.Bytes) }

// Stretch returns the wait over the need. It is infinite for a trip that failed.
func (o Outcome) Stretch() float64 {
	if o.Error != "" {
		return math.Inf(1)
	}
	return float64(o.Wait) / float64(o.Needs())
}

// Overrun returns by how much the wait passed 1.02 times the need. For a send, the goal is [MostOverrun].
func (o Outcome) Overrun() time.Duration { return o.Wait - scale(o.Needs(), 1.02) }

// MostOverrun covers a send's start and its roll call.
const MostOverrun = 10 * time.Second

// WriteOverruns prints how the sends stand against [MostOverrun].
func WriteOverruns(to io.Writer, outcomes []Outcome) {
	var overruns []float64
	missed := 0
	for _, o := range outcomes {
		if o.Sends() {
			if overruns = append(overruns, o.Overrun().Seconds()); o.Overrun() > MostOverrun || o.Error != "" {
				missed++
			}
		}
	}
	if len(overruns) > 0 {
		fmt.Fprintf(to, "seconds over 1.02 times a send's need: p50 %.1f, p90 %.1f, worst %.1f; %d of %d sends are over %v\n",
			Quantile(overruns, 0.5), Quantile(overruns, 0.9), Quantile(overruns, 1), missed, len(overruns), MostOverrun)
	}
}

// Beyond returns the bytes moved beyond the package, as a share of it. A sender's own parity is among them.
func (o Outcome) Beyond() float64 { return float64(o.Moved)/float64(o.Bytes) - 1 }

// Quantile returns the least of the values that a share of them don't exceed, or NaN if there are none.
func Quantile(values []float64, share float64) float64 {
	if len(values) == 0 {
		return math.NaN()
	}
	return slices.Sorted(slices.Values(values))[max(int(math.Ceil(share*float64(len(values))))-1, 0)]
}

// A Band is the outcomes that one goal is about.
type Band struct {
	Name string
	Has  func(Outcome) bool
}

// Bands has each class, and the bands for which there are goals.
var Bands = []Band{
	{"about 20 s", func(o Outcome) bool { return o.Needs() < 25*time.Second }},
	{Short.String(), func(o Outcome) bool { return ClassOf(o.Needs()) == Short }},
	{Medium.String(), func(o Outcome) bool { return ClassOf(o.Needs()) == Medium }},
	{Long.String(), func(o Outcome) bool { return ClassOf(o.Needs()) == Long }},
	{"60 s or more", func(o Outcome) bool { return ClassOf(o.Needs()) != Short }},
	{"30 min or more", func(o Outcome) bool { return o.Needs() >= MainJob }},
}

// WriteTable prints the stretch of these bands or else of all, and the bytes beyond packages of 20 MB or more.
func WriteTable(to io.Writer, outcomes []Outcome, bands ...Band) {
	if bands == nil {
		bands = Bands
	}
	table := tabwriter.NewWriter(to, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprintln(table, "who\tneeds\tcount\tfailed\tstretch p50\tp90\tp99\tworst\tbytes beyond p50\tp99")
	for _, who := range []string{"senders", "recipients"} {
		for _, band := range bands {
			var stretches, beyond []float64
			failed := 0
			for _, o := range outcomes {
				if o.Sends() != (who == "senders") || !band.Has(o) {
					continue
				}
				if stretches = append(stretches, o.Stretch()); o.Error != "" {
					failed++
				} else if o.Bytes >= 20e6 {
					beyond = append(beyond, 100*o.Beyond())
				}
			}
			if len(stretches) > 0 {
				fmt.Fprintf(table, "%s\t%s\t%d\t%d\t%.3f\t%.3f\t%.3f\t%.3f\t%.1f%%\t%.1f%%\n", who, band.Name, len(stretches), failed,
					Quantile(stretches, 0.5), Quantile(stretches, 0.9), Quantile(stretches, 0.99), Quantile(stretches, 1),
					Quantile(beyond, 0.5), Quantile(beyond, 0.99))
			}
		}
	}
}

// WorstFirst orders outcomes by their stretch.
func WorstFirst(a, b Outcome) int { return cmp.Compare(b.Stretch(), a.Stretch()) }

// MostLive returns how many deliveries at most had begun and not reached their last recipient at one time.
func MostLive(outcomes []Outcome) (most int) {
	ends := map[int]time.Duration{}
	sends := slices.DeleteFunc(slices.Clone(outcomes), func(o Outcome) bool {
		ends[o.Delivery] = max(ends[o.Delivery], o.Started+o.Wait)
		return !o.Sends()
	})
	for _, last := range sends {
		live := 0
		for _, o := range sends {
			if o.Started <= last.Started && last.Started < ends[o.Delivery] {
				live++
			}
		}
		most = max(most, live)
	}
	return most
}

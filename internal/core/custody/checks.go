package custody

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// Checks describes the evidence for a verdict. No query can read terabytes. So a check may miss damage that
// happened after the holders last read all their data, and it may miss a holder that would refuse a download.
type Checks struct {
	Copies  int `json:"copies_signed"`   // the counted copies of the lot that has fewest
	Holders int `json:"holders"`         // the holders that the asker knows of
	Sampled int `json:"sampled_holders"` // the holders that have answered the asker directly; the keepers speak for the others
	// Dated is how many of the sampled holders reported when they last read all their lots. OldestReadSeconds is
	// the age of the oldest such read.
	Dated             int `json:"dated_holders"`
	OldestReadSeconds int `json:"oldest_read_seconds"`
	// The holders counted below can be downloaded from, but their copies don't count.
	Overdue  int `json:"overdue_holders"`  // holders that report that their scrub is far behind
	Refusing int `json:"refusing_holders"` // holders that refuse downloads, as a recipient has recently told the keepers
}

// Plus returns the checks of two sets of deliveries together. Neither may be empty.
func (c Checks) Plus(other Checks) Checks {
	return Checks{
		Copies: min(c.Copies, other.Copies), Holders: c.Holders + other.Holders, Sampled: c.Sampled + other.Sampled,
		Dated: c.Dated + other.Dated, OldestReadSeconds: max(c.OldestReadSeconds, other.OldestReadSeconds),
		Overdue: c.Overdue + other.Overdue, Refusing: c.Refusing + other.Refusing,
	}
}

// Describe returns the checks in words, the same in every view. when says when the sample was taken, such as "now".
func (c Checks) Describe(when string) string {
	parts := []string{
		counted(c.Copies, "copy", "copies") + " signed",
		fmt.Sprintf("%d of %s sampled %s", c.Sampled, counted(c.Holders, "holder", "holders"), when),
	}
	switch read := "oldest full read " + Ago(c.OldestReadSeconds); {
	case c.Dated == 0:
		parts = append(parts, "no full read is known")
	case c.Dated < c.Sampled:
		parts = append(parts, fmt.Sprintf("%s, and not known for %s", read, counted(c.Sampled-c.Dated, "holder", "holders")))
	default:
		parts = append(parts, read)
	}
	if c.Overdue > 0 {
		parts = append(parts, counted(c.Overdue, "holder is", "holders are")+" overdue with that, and not counted")
	}
	if c.Refusing > 0 {
		parts = append(parts, "a recipient reports that "+counted(c.Refusing, "holder refuses", "holders refuse")+" downloads")
	}
	return strings.Join(parts, "; ")
}

// Ago returns an age in words, rounded up so that nothing seems fresher than it is.
func Ago(seconds int) string {
	const minute, hour, day = 60, 3600, 24 * 3600
	up := func(unit int) int { return (seconds + unit - 1) / unit }
	switch {
	case seconds < minute:
		return "under a minute ago"
	case seconds <= 2*hour:
		return fmt.Sprintf("%d min ago", up(minute))
	case seconds <= 3*day:
		return fmt.Sprintf("%d h ago", up(hour))
	}
	return fmt.Sprintf("%d days ago", up(day))
}

// Seconds returns an age that a peer may have made up, within sane bounds.
func Seconds(age time.Duration) int {
	const decade = 10 * 365 * 24 * time.Hour
	return int(min(max(age, 0), decade) / time.Second)
}

func counted(n int, one, many string) string {
	if n == 1 {
		return "1 " + one
	}
	return fmt.Sprintf("%d %s", n, many)
}

// An Overview says what a record node's verdicts on all deliveries rest on.
type Overview struct {
	Deliveries int `json:"deliveries"` // that are handed off, and not released
	Judged     int `json:"judged"`     // of those; the others are new, or the node has just started
	// OldestSeconds is the age of the oldest verdict.
	OldestSeconds int `json:"oldest_verdict_seconds"`
	// Checks counts a relay once for each judged delivery that it holds.
	Checks
}

func (o *Overview) figures() []*int {
	return []*int{&o.Deliveries, &o.Judged, &o.OldestSeconds, &o.Copies, &o.Holders, &o.Sampled, &o.Dated, &o.OldestReadSeconds, &o.Overdue, &o.Refusing}
}

// MedianOverview returns the median of each figure of one or more overviews.
func MedianOverview(overviews []Overview) (median Overview) {
	for i, figure := range median.figures() {
		var values []int
		for _, o := range overviews {
			values = append(values, *o.figures()[i])
		}
		slices.Sort(values)
		*figure = values[len(values)/2]
	}
	return median
}

// Describe returns the overview in words.
func (o Overview) Describe() string {
	text := fmt.Sprintf("%d of %s", o.Judged, counted(o.Deliveries, "delivery", "deliveries"))
	if o.Judged == 0 {
		return text + ": the first check is due"
	}
	text = fmt.Sprintf("%s, the earliest %s: at least %s", text, Ago(o.OldestSeconds), o.Checks.Describe("then"))
	if o.Judged > 1 {
		text += "; a relay counts as a holder once for each delivery"
	}
	return text
}

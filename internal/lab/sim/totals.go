package sim

import (
	"fmt"
	"slices"
	"time"
)

// A Total sums up runs that differ in their seed.
type Total struct {
	Runs      int `json:"runs"`
	HandedOff int `json:"handed_off"`
	Lost      int `json:"lost"`
	// LostAfter has the time of the first loss of each run that had one, in rising order.
	LostAfter []time.Duration `json:"lost_after_ns"`
	// Closest counts the runs by their [Report.MostLost].
	Closest map[int]int `json:"closest"`
	// Owned counts them by their [Report.MostOwned].
	Owned       map[int]int `json:"owned"`
	RepairBytes int64       `json:"repair_bytes"` // the mean
	Rebuilds    int         `json:"rebuilds"`     // the mean
}

// Sum returns the total of some reports.
func Sum(reports ...*Report) Total {
	t := Total{Runs: len(reports), Closest: map[int]int{}, Owned: map[int]int{}}
	for _, r := range reports {
		t.HandedOff, t.Lost = t.HandedOff+len(r.Handoffs), t.Lost+r.Lost
		t.RepairBytes, t.Rebuilds = t.RepairBytes+r.RepairBytes, t.Rebuilds+r.Rebuilds
		t.Owned[r.MostOwned]++
		if t.Closest[r.MostLost]++; r.Lost > 0 {
			t.LostAfter = append(t.LostAfter, r.FirstLoss)
		}
	}
	slices.Sort(t.LostAfter)
	t.RepairBytes, t.Rebuilds = t.RepairBytes/int64(max(t.Runs, 1)), t.Rebuilds/max(t.Runs, 1)
	return t
}

func (t Total) String() string {
	text := fmt.Sprintf("%d runs, %d handed off, %d lost", t.Runs, t.HandedOff, t.Lost)
	if n := len(t.LostAfter); n > 0 {
		text += fmt.Sprintf(" after %s to %s", t.LostAfter[0], t.LostAfter[n-1])
	}
	return text + fmt.Sprintf("; runs by most lots of a stripe with no honest copy %s, and with only colluders counting %s; a run repairs %s and rebuilds %d lots",
		fmt.Sprint(t.Closest)[len("map"):], fmt.Sprint(t.Owned)[len("map"):], size(t.RepairBytes), t.Rebuilds)
}

// A Comparison is one scenario without its hostile members, and with them.
type Comparison struct {
	Calm     *Report `json:"calm"`
	Attacked *Report `json:"attacked"`
}

// Kept returns the share of the honest senders' bytes that is still admitted
// under attack, and the share that is still handed off.
func (c Comparison) Kept() (admitted, handedOff float64) {
	return float64(c.Attacked.Admitted) / float64(max(c.Calm.Admitted, 1)), float64(c.Attacked.handedOff()) / float64(max(c.Calm.handedOff(), 1))
}

func (r *Report) handedOff() (bytes int64) {
	for _, h := range r.Handoffs {
		bytes += h.Bytes
	}
	return bytes
}

func (c Comparison) String() string {
	admitted, handedOff := c.Kept()
	return fmt.Sprintf("Without the hostile members:\n%s\n\nWith them:\n%s\n\nHonest senders got %.1f%% of their load admitted, and %.1f%% handed off.",
		c.Calm, c.Attacked, 100*admitted, 100*handedOff)
}

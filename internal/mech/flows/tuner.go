// Package flows finds how many connections fill a link.
package flows

import "time"

const (
	// More flows are kept if they raised the rate by this factor.
	worthwhile = 1.12
	// Fewer flows are kept if this share of the rate remains.
	harmless = 0.93
	// A trial paid in full if the rate rose by this share of the flows' factor.
	nearlyAll = 0.9
	// The epochs between trials double, up to this, while trials gain nothing.
	longestCalm = 32
	// An epoch lasts at least the first, and waits for its grain up to the second.
	shortestEpoch, grainyEpoch = 250 * time.Millisecond, 1500 * time.Millisecond
)

// A Tuner sets a limit on flows. Neither a full link nor flows that are each
// held back, by loss or by slow peers, shows in the rate alone. So it tries more
// flows now and then, and keeps them if the rate rises. It is not safe for
// concurrent use.
type Tuner struct {
	// Limit is how many flows may run now, and Most the highest that it gets.
	Limit, Most int
	// Least, if set, lets the tuner also try fewer flows, down to so many.
	Least int
	// Grain is the bytes that make a fair sample, for a caller whose count moves in jumps.
	Grain int64
	// Rate is the bytes a second in the last epoch, and FullRate in the last one
	// that was full.
	Rate, FullRate float64
	// Full is set by the caller whenever a piece has to wait for a flow.
	Full bool
	// Frozen keeps the tuner from trying more flows, and Shed has it try fewer.
	Frozen, Shed bool

	epochAt     time.Time
	epochBytes  int64
	settled     bool    // this epoch began with the flows already up to speed
	before      int     // the limit before the running trial; 0 if there is none
	beforeRate  float64 // and the rate
	trialEpochs int
	calm, wait  int // epochs between trials, and until the next
}

// NewTuner returns a tuner that starts with first flows.
func NewTuner(first, most int, now time.Time) Tuner {
	return Tuner{Limit: min(first, most), Most: most, epochAt: now, calm: 2}
}

// ForPieces returns the flows to start a package with, up to most. The time that it
// takes to find more counts only on a link that is fast for the package, and
// such a link has room for this share of it.
func ForPieces(pieces, most int) int {
	const share = 100
	return min(pieces/share, most)
}

// Widen raises the limit at once, for a caller that knows that the link has room.
func (t *Tuner) Widen(limit int) {
	if limit = min(limit, t.Most); limit > t.Limit {
		t.Limit, t.before, t.settled = limit, 0, false
	}
}

// Update takes the bytes moved so far, and returns the limit.
func (t *Tuner) Update(moved int64, roundTrip time.Duration, now time.Time) int {
	elapsed := now.Sub(t.epochAt)
	if elapsed < max(4*roundTrip, shortestEpoch) || moved-t.epochBytes < t.Grain && elapsed < grainyEpoch {
		return t.Limit
	}
	t.Rate = float64(moved-t.epochBytes) / elapsed.Seconds()
	if t.Full {
		t.FullRate = t.Rate
	}
	if t.Full && t.settled && t.Rate > 0 {
		t.judge()
	} else {
		t.settled = t.Full
	}
	t.epochAt, t.epochBytes, t.Full = now, moved, false
	return t.Limit
}

func (t *Tuner) judge() {
	if t.before > 0 {
		t.judgeTrial()
		return
	}
	// New flows take some epochs to get up to speed, which no trial may take for its gain.
	rising := t.Rate > worthwhile*t.beforeRate
	t.beforeRate = max(t.Rate, (t.beforeRate+t.Rate)/2)
	switch {
	case t.Shed:
		t.tryFewer()
	case t.wait > 0:
		t.wait--
	case !rising:
		t.try(t.Limit * 2 / 3)
	}
}

// judgeTrial is bold only after a trial that paid nearly in full, since too many
// flows overrun a full link and some of them collapse.
func (t *Tuner) judgeTrial() {
	gain, fewer := t.Rate/t.beforeRate, t.Limit < t.before
	switch t.trialEpochs++; {
	case fewer && gain >= harmless:
		t.tryFewer()
	case fewer:
		t.Limit, t.before, t.settled = t.before, 0, false
	case gain < worthwhile:
		t.Limit, t.settled = t.before, false
		t.calm = min(2*t.calm, longestCalm)
		t.wait = t.calm
		t.tryFewer()
	case gain > nearlyAll*float64(t.Limit)/float64(t.before):
		t.beforeRate = t.Rate
		t.try(t.Limit)
	case t.trialEpochs > 1:
		t.before, t.beforeRate, t.calm = 0, t.Rate, 1
	}
}

func (t *Tuner) tryFewer() {
	if t.before = 0; t.Least > 0 && t.Limit*2/3 >= t.Least {
		t.before, t.Limit, t.settled = t.Limit, t.Limit*2/3, false
	}
}

func (t *Tuner) try(more int) {
	if t.before = 0; t.Limit < t.Most && !t.Frozen && !t.Shed {
		t.before, t.trialEpochs = t.Limit, 0
		t.Limit, t.settled = min(t.Limit+max(more, 1), t.Most), false
	}
}

package fetch

import "time"

const (
	leastFlows = 16
	// A long link starts with a flow for each so much of its round trip, up to a
	// row's worth, since each begins in slow start.
	roundTripPerFlow, mostFirstFlows = 1250 * time.Microsecond, 64
	// More flows are kept if they raised the rate by this factor.
	worthwhile = 1.1
	// The epochs between trials double, up to this, while trials gain nothing.
	longestCalm = 32
)

// A tuner finds the number of flows that fills the link. Neither a full link nor
// flows that are each held back by loss shows in the rate alone, so it tries
// twice as many, and keeps them if the rate rises.
type tuner struct {
	most, limit int
	rate        float64 // bytes a second in the last epoch
	fullRate    float64 // and in the last one that was full
	full        bool    // a piece had to wait in this epoch

	epochAt    time.Time
	epochBytes int64
	settled    bool    // this epoch began with the flows already up to speed
	before     int     // the limit before the running trial; 0 if there is none
	beforeRate float64 // and the rate
	calm, wait int     // epochs between trials, and until the next
}

func newTuner(most int, roundTrip time.Duration, now time.Time) tuner {
	limit := min(max(int(roundTrip/roundTripPerFlow), leastFlows), mostFirstFlows)
	return tuner{most: most, limit: min(limit, most), epochAt: now, calm: 2}
}

// update takes the bytes received so far, and returns how many flows may run.
func (t *tuner) update(received int64, roundTrip time.Duration, now time.Time) int {
	elapsed := now.Sub(t.epochAt)
	if elapsed < max(4*roundTrip, 250*time.Millisecond) {
		return t.limit
	}
	t.rate = float64(received-t.epochBytes) / elapsed.Seconds()
	if t.full {
		t.fullRate = t.rate
	}
	if t.full && t.settled && t.rate > 0 {
		t.judge()
	} else {
		t.settled = t.full
	}
	t.epochAt, t.epochBytes, t.full = now, received, false
	return t.limit
}

func (t *tuner) judge() {
	switch {
	case t.before > 0 && t.rate < worthwhile*t.beforeRate:
		t.limit, t.before, t.settled = t.before, 0, false
		t.calm = min(2*t.calm, longestCalm)
		t.wait = t.calm
	case t.wait > 0:
		t.wait--
	case t.limit < t.most:
		t.before, t.beforeRate = t.limit, t.rate
		t.limit, t.settled = min(2*t.limit, t.most), false
	default:
		t.before = 0
	}
}

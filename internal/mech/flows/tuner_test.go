package flows_test

import (
	"testing"
	"time"

	"baton/internal/mech/flows"
)

func TestTunerFillsTheLinkWithFewFlows(t *testing.T) {
	const link, roundTrip, seconds = 25e6, 200 * time.Millisecond, 120
	for _, needed := range []int{4, 40, 300} {
		now := time.Unix(0, 0)
		tuner, moved, flowSeconds := flows.NewTuner(24, 512, now), 0.0, 0
		for range seconds {
			moved += min(link, link*float64(tuner.Limit)/float64(needed))
			flowSeconds += tuner.Limit
			now, tuner.Full = now.Add(time.Second), true
			tuner.Update(int64(moved), roundTrip, now)
		}
		if share, mean := moved/link/seconds, flowSeconds/seconds; share < 0.9 || mean > 3*max(needed, 12) {
			t.Errorf("where %d flows fill the link, it used %d and got %.2f of it", needed, mean, share)
		}
	}
}

func TestTunerShedsFlowsThatGainNothing(t *testing.T) {
	now := time.Unix(0, 0)
	tuner, moved := flows.NewTuner(100, 512, now), 0
	tuner.Least = 8
	for range 25 {
		moved += 1e6 * min(tuner.Limit, 25)
		now, tuner.Full = now.Add(time.Second), true
		tuner.Update(int64(moved), 200*time.Millisecond, now)
	}
	if tuner.Limit < 19 || tuner.Limit > 45 {
		t.Errorf("25 flows fill the link, and it kept %d", tuner.Limit)
	}
}

package relay

import (
	"testing"
	"time"
)

func TestAScrubReadsAnyStoreWithinItsPeriod(t *testing.T) {
	const day = 24 * time.Hour
	for _, total := range []int64{1e9, 5e12, 8e12, 100e12} {
		// A relay that works a third of the day must get through too.
		if hours := float64(total) / fastestScrub(day, total) / 3600; hours > 8 {
			t.Errorf("%d bytes take at least %.0f hours", total, hours)
		}
	}
}

func TestAScrubGoesOnWhereItStopped(t *testing.T) {
	const next = 1000
	for present, want := range map[int64]int64{
		next - 1: next, next + 30: next, next + scrubTurns: next,
		next + 10*scrubTurns + 7: next + 9*scrubTurns, // still a whole round, from the same lots on
		next - 500:               next - 500,          // the clock was put back
	} {
		if got := dueTurn(next, present); got != want {
			t.Errorf("in turn %d it does %d, and should do %d", present, got, want)
		}
	}
}

func TestALargeSlowDiskIsNotOverdue(t *testing.T) {
	const day = 24 * time.Hour
	for _, total := range []int64{0, 1e9, 5e12, 100e12} {
		const slowBytes = 15e6
		if round := max(day, time.Duration(float64(total)/slowBytes)*time.Second); scrubAllowance(day, total) < 2*round {
			t.Errorf("%d bytes take %s, and are allowed %s", total, round, scrubAllowance(day, total))
		}
	}
	if allowed := scrubAllowance(day, 300e9); allowed != 2*day {
		t.Errorf("a usual store is allowed %s", allowed)
	}
}

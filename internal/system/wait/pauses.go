package wait

import (
	"context"
	"sync"
	"time"
)

// Pauses adds up the times for which this program is stopped or gets no core, until ctx ends. It measures them with
// since, and overlooks those of up to least. The result returns the sum so far.
func Pauses(ctx context.Context, least time.Duration, since func(time.Time) time.Duration) (total func() time.Duration) {
	var mu sync.Mutex
	var paused time.Duration
	last := time.Now()
	total = func() time.Duration {
		mu.Lock()
		defer mu.Unlock()
		now := time.Now()
		if gap := since(last); gap > least {
			paused += gap
		}
		last = now
		return paused
	}
	go func() {
		for Sleep(ctx, min(least/3, 100*time.Millisecond)) == nil {
			total()
		}
	}()
	return total
}

package progress

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"baton/internal/core/fault"
	"baton/internal/system/wait"
)

func TestOnlySteadyAdvancesOutlastADeadline(t *testing.T) {
	for want, step := range map[time.Duration]func(*Tracker){
		13 * time.Second: func(tracker *Tracker) { tracker.Phase("next", 0) },
		23 * time.Second: func(tracker *Tracker) { tracker.Advance(0) },
	} {
		synctest.Test(t, func(t *testing.T) {
			tracker, began := New(nil), time.Now()
			ctx, cancel := tracker.Deadline(t.Context(), 13*time.Second, 3*time.Second)
			defer cancel()
			for i := 0; i < 10 && wait.Sleep(ctx, 2*time.Second) == nil; i++ {
				step(tracker)
			}
			<-ctx.Done()
			if took := time.Since(began); took != want || !fault.Later.Has(context.Cause(ctx)) {
				t.Errorf("it ended after %s with %v, want %s", took, context.Cause(ctx), want)
			}
		})
	}
}

func TestOnlyAListThatGetsOnOutlastsADeadline(t *testing.T) {
	for each, want := range map[time.Duration]time.Duration{time.Second: 11 * time.Second, 100 * time.Millisecond: 75 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			tracker, began := New(nil), time.Now()
			ctx, cancel := tracker.Deadline(t.Context(), 11*time.Second, 3*time.Second)
			defer cancel()
			for i := 0; i < 10*itemsPerDeadline && wait.Sleep(ctx, each) == nil; i++ {
				tracker.Count(1)
			}
			if <-ctx.Done(); time.Since(began) != want {
				t.Errorf("with an item every %v it ended after %v, want %v", each, time.Since(began), want)
			}
		})
	}
}

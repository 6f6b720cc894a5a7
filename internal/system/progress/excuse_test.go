package progress

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"baton/internal/core/fault"
)

func TestOnlyAFirstTryGetsTimeForItsBytes(t *testing.T) {
	for failures, want := range []time.Duration{16 * time.Second, 11 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			tracker, began, tries := New(nil), time.Now(), 0
			ctx, cancel := tracker.Deadline(t.Context(), 11*time.Second, 0)
			defer cancel()
			_ = tracker.Retry(ctx, func() error {
				if tries++; tries <= failures {
					return fault.Later.Errorf("no quorum")
				}
				time.Sleep(5 * time.Second)
				tracker.Excuse(began, 5*time.Second)
				<-ctx.Done()
				return context.Cause(ctx)
			})
			if took := time.Since(began); took != want {
				t.Errorf("after %d failures it gave up in %v, want %v", failures, took, want)
			}
		})
	}
}

func TestAListThatGetsOnOutlivesAFailedTry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tracker, began := New(nil), time.Now()
		ctx, cancel := tracker.Deadline(t.Context(), 11*time.Second, 0)
		defer cancel()
		tracker.noteRetry(fault.Later.Errorf("no quorum"))
		time.Sleep(time.Second)
		tracker.Count(itemsPerDeadline)
		time.Sleep(5 * time.Second)
		tracker.Excuse(began, 5*time.Second)
		if <-ctx.Done(); time.Since(began) != 17*time.Second {
			t.Errorf("it gave up in %v", time.Since(began))
		}
	})
}

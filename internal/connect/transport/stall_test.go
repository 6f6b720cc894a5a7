package transport

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"baton/internal/system/progress"
)

func TestACallLastsWhileItsBytesMove(t *testing.T) {
	const timeout, hour = 12 * time.Second, time.Hour
	for name, c := range map[string]struct {
		request, first, perSecond int
		least, most               time.Duration
	}{
		"silent":                     {0, 0, 0, timeout, timeout},
		"a slow link":                {0, 0, 50_000, hour, hour},
		"a trickle":                  {0, 0, 1000, timeout, timeout + 2*time.Second},
		"silent after many bytes":    {0, 30 << 20, 0, timeout, timeout},
		"a request that is buffered": {6_000_000, 0, 0, timeout + 24*time.Second, 2 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := WhileMoving(t.Context(), timeout)
				defer cancel()
				time.Sleep(time.Minute) // with no call, which does not count
				v, began := stallTimerOf(ctx), time.Now()
				defer v.begin(c.request)()
				for v.moved(began, c.first); ctx.Err() == nil && time.Since(began) < hour; v.moved(began, c.perSecond) {
					time.Sleep(time.Second)
					synctest.Wait()
				}
				if lasted := time.Since(began); lasted < c.least || lasted > c.most {
					t.Errorf("it lasted %s", lasted)
				}
			})
		})
	}
}

func TestMovingBytesPostponeACommandsLimitButNotForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tracker := progress.New(nil)
		command, stop := tracker.Deadline(progress.With(t.Context(), tracker), 11*time.Second, 3*time.Second)
		defer stop()
		ctx, cancel := WhileMoving(command, 12*time.Second)
		defer cancel()
		v, began := stallTimerOf(ctx), time.Now()
		for range 30 { // calls that share a line get their TLS records at about the same time
			time.Sleep(2 * time.Second)
			for range 30 {
				v.moved(began, recordBytes)
			}
		}
		if command.Err() != nil {
			t.Fatalf("a minute at 2 Mbit/s ended with: %v", context.Cause(command))
		}
		for range 20 { // tries that fail after a large, quick answer
			time.Sleep(time.Second)
			began = time.Now()
			time.Sleep(10 * time.Millisecond)
			v.moved(began, 3_000_000)
		}
		if command.Err() == nil {
			t.Fatal("tries that come to nothing kept the command alive")
		}
	})
}

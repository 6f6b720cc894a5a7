package transport

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"baton/internal/system/progress"
)

func TestACallLastsWhileItsBytesMove(t *testing.T) {
	const patience, hour = 12 * time.Second, time.Hour
	for name, c := range map[string]struct {
		request, first, perSecond int
		least, most               time.Duration
	}{
		"silent":                     {0, 0, 0, patience, patience},
		"a slow link":                {0, 0, 50_000, hour, hour},
		"a trickle":                  {0, 0, 1000, patience, patience + 2*time.Second},
		"silent after many bytes":    {0, 30 << 20, 0, patience, patience},
		"a request that is buffered": {6_000_000, 0, 0, patience + 24*time.Second, 2 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := WhileMoving(t.Context(), patience)
				defer cancel()
				time.Sleep(time.Minute) // with no call, which does not count
				v, began := vigilOf(ctx), time.Now()
				defer v.begin(c.request)()
				for v.moved(c.first); ctx.Err() == nil && time.Since(began) < hour; v.moved(c.perSecond) {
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
		v := vigilOf(ctx)
		for range 600 {
			time.Sleep(time.Second / 10)
			v.moved(25_000)
		}
		if command.Err() != nil {
			t.Fatalf("a minute at 2 Mbit/s ended with: %v", context.Cause(command))
		}
		for range 20 { // tries that fail after a large, quick answer
			time.Sleep(time.Second)
			v.moved(4000)
			time.Sleep(10 * time.Millisecond)
			v.moved(3_000_000)
		}
		if command.Err() == nil {
			t.Fatal("tries that come to nothing kept the command alive")
		}
	})
}

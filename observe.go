package baton

import (
	"context"
	"sync"
	"time"

	"baton/internal/system/progress"
	"baton/internal/system/wait"
)

// Progress is the state of a call at one moment.
type Progress struct {
	Delivery    string // its id, once known
	Phase       string
	Done, Total int64  // bytes; Total is 0 in a phase that has no measure
	Unread      int64  // bytes that are still to be read again, which count towards the time left
	Waiting     string // the temporary problem that delays the call, or ""
	Turn        Turn   // the place in line of a send that waits for admission
	LacksRelays bool   // a send waits because too few relays can take its copies
}

// A Turn is a place in the admission queue. The zero value means that the send is not queued.
type Turn struct {
	Place int           // 1 is the first
	Wait  time.Duration // a guess, or 0 if there is nothing to go by
}

// An Observer follows calls. Any field may be left out.
type Observer struct {
	// Progress is called when the state has changed, at most five times a second, and a last time at the end.
	Progress func(Progress)
	// Warning gets what the user should know, though the work goes on. It must not block.
	Warning func(message string)
	// Timeout ends the context after this long without progress. The call then fails with [ErrLater].
	Timeout time.Duration
}

const observeEvery = 200 * time.Millisecond

// Observe returns a context whose calls report to o. Make those calls one after another. No two of o's functions
// run at once. stop ends the context, and returns when o has had its last report.
func Observe(ctx context.Context, o Observer) (_ context.Context, stop func()) {
	var turn sync.Mutex
	tracker := progress.New(func(message string) {
		turn.Lock()
		defer turn.Unlock()
		if o.Warning != nil {
			o.Warning(message)
		}
	})
	ctx, cancel := tracker.Limit(progress.With(ctx, tracker), o.Timeout)
	var reporter sync.WaitGroup
	stopped, markStopped := context.WithCancel(context.WithoutCancel(ctx))
	reporter.Go(func() {
		var last Progress
		for more := o.Progress != nil; more; {
			more = wait.Sleep(stopped, observeEvery) == nil
			turn.Lock()
			if now := progressOf(tracker.Snapshot()); now != last {
				last = now
				o.Progress(now)
			}
			turn.Unlock()
		}
	})
	return ctx, func() {
		cancel()
		markStopped()
		reporter.Wait()
	}
}

package transport

import (
	"context"
	"io"
	"sync"
	"time"

	"baton/internal/system/progress"
)

// Rates in bytes a second.
const (
	// slowestLine is a quarter of the slowest line that users have.
	slowestLine = 64 << 10
	// slowestShare is the lowest rate that counts as progress. It lets several sets of calls share the slowest line,
	// but keeps a peer that only trickles from holding its caller for ever.
	slowestShare = 16 << 10
)

func timeFor(bytes int64, rate time.Duration) time.Duration {
	return time.Duration(bytes) * time.Second / rate
}

// A stallTimer watches the calls that are made under one context.
type stallTimer struct {
	timeout time.Duration
	tracker *progress.Tracker
	over    <-chan struct{}

	mu     sync.Mutex
	calls  int
	queued int64     // their requests' bytes, which may wait unseen in the kernel or in a proxy
	until  time.Time // when it gives up, apart from the time that those bytes take
	timer  *time.Timer
}

type stallTimerKey struct{}

// WhileMoving is [context.WithTimeout] for calls whose messages may be large. The context ends, with the cause
// [context.DeadlineExceeded], once the calls made under it have made no progress for timeout. That time does not
// run while no call is under way. The time that their bytes take does not count against ctx's [progress.Tracker]
// either.
func WhileMoving(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	v := &stallTimer{timeout: timeout, tracker: progress.From(ctx), over: ctx.Done()}
	v.timer = time.AfterFunc(timeout, func() { cancel(context.DeadlineExceeded) })
	v.timer.Stop()
	return context.WithValue(ctx, stallTimerKey{}, v), func() { cancel(nil) }
}

// stallTimerOf returns nil if no stall timer watches ctx, or it has ended.
func stallTimerOf(ctx context.Context) *stallTimer {
	v, watched := ctx.Value(stallTimerKey{}).(*stallTimer)
	if !watched {
		return nil
	}
	select {
	case <-v.over:
		return nil
	default:
		return v
	}
}

// begin notes a call with a request of so many bytes, until end is called.
func (v *stallTimer) begin(bytes int) (end func()) {
	v.change(func(now time.Time) {
		v.calls, v.queued, v.until = v.calls+1, v.queued+int64(bytes), now.Add(v.timeout)
	})
	return func() {
		v.change(func(now time.Time) {
			v.calls, v.queued = v.calls-1, v.queued-int64(bytes)
			v.extend(now, bytes)
		})
	}
}

// moved records progress: bytes have moved in the call that started at began.
func (v *stallTimer) moved(began time.Time, bytes int) {
	v.change(func(now time.Time) { v.extend(now, bytes) })
	v.tracker.Excuse(began, timeFor(int64(bytes), slowestLine))
}

// extend moves the deadline on after progress. The caller holds v.mu. Unused time is not carried over, so a stall
// after many bytes is noticed as quickly as any other stall.
func (v *stallTimer) extend(now time.Time, bytes int) {
	v.until = now.Add(min(v.until.Sub(now)+timeFor(int64(bytes), slowestShare), v.timeout))
}

func (v *stallTimer) change(apply func(now time.Time)) {
	v.mu.Lock()
	defer v.mu.Unlock()
	now := time.Now()
	if apply(now); v.calls == 0 {
		v.timer.Stop()
	} else {
		v.timer.Reset(v.until.Sub(now) + timeFor(v.queued, slowestLine))
	}
}

// A watchedBody tells a stall timer of the bytes that are read from it.
type watchedBody struct {
	io.ReadCloser
	stallTimer *stallTimer
	began      time.Time
}

func (b watchedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.stallTimer.moved(b.began, n)
	return n, err
}

package transport

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"baton/internal/system/progress"
)

// Rates in bytes a second.
const (
	// slowestLink is a quarter of the slowest link that users have.
	slowestLink = 64 << 10
	// slowestShare is the least that counts as movement. It lets several sets of calls
	// share that link, and keeps a peer that only trickles from holding its caller.
	slowestShare = 16 << 10
)

func timeFor(bytes int64, rate time.Duration) time.Duration {
	return time.Duration(bytes) * time.Second / rate
}

// A vigil watches the calls that are made under one context.
type vigil struct {
	patience time.Duration
	tracker  *progress.Tracker
	over     <-chan struct{}

	mu     sync.Mutex
	calls  int
	queued int64     // their requests' bytes, which may wait unseen in the kernel or in a proxy
	until  time.Time // when it gives up, apart from the time for those
	timer  *time.Timer
}

type vigilKey struct{}

// WhileMoving is [context.WithTimeout] for calls whose messages may be large. The context
// ends, with the cause [context.DeadlineExceeded], once the calls made under it have stood
// still for patience. No time passes while there is none. The time that their bytes take
// does not count against ctx's [progress.Tracker] either.
func WhileMoving(ctx context.Context, patience time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	v := &vigil{patience: patience, tracker: progress.From(ctx), over: ctx.Done()}
	v.timer = time.AfterFunc(patience, func() { cancel(context.DeadlineExceeded) })
	v.timer.Stop()
	return context.WithValue(ctx, vigilKey{}, v), func() { cancel(nil) }
}

// vigilOf returns nil if no vigil watches ctx, or it has ended.
func vigilOf(ctx context.Context) *vigil {
	v, watched := ctx.Value(vigilKey{}).(*vigil)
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
func (v *vigil) begin(bytes int) (end func()) {
	v.change(func(now time.Time) {
		v.calls, v.queued, v.until = v.calls+1, v.queued+int64(bytes), now.Add(v.patience)
	})
	return func() {
		v.change(func(now time.Time) {
			v.calls, v.queued = v.calls-1, v.queued-int64(bytes)
			v.extend(now, bytes)
		})
	}
}

// moved notes bytes of a call, which may have been under way since then.
func (v *vigil) moved(since time.Time, bytes int) {
	v.change(func(now time.Time) { v.extend(now, bytes) })
	v.tracker.Excuse(since, timeFor(int64(bytes), slowestLink))
}

// extend needs v.mu. Patience can't be saved up, so a stall after many bytes is noticed as soon as any.
func (v *vigil) extend(now time.Time, bytes int) {
	v.until = now.Add(min(v.until.Sub(now)+timeFor(int64(bytes), slowestShare), v.patience))
}

func (v *vigil) change(apply func(now time.Time)) {
	v.mu.Lock()
	defer v.mu.Unlock()
	now := time.Now()
	if apply(now); v.calls == 0 {
		v.timer.Stop()
	} else {
		v.timer.Reset(v.until.Sub(now) + timeFor(v.queued, slowestLink))
	}
}

// A watchedBody tells a vigil of the bytes that are read from it.
type watchedBody struct {
	io.ReadCloser
	vigil *vigil
	since func() time.Time
}

func (b watchedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.vigil.moved(b.since(), n)
	return n, err
}

// A link that brings no byte for longestLull has stood still. TCP on a long, lossy path pauses for less.
const longestLull = time.Second

// An inflow tells since when a link has been bringing bytes. The calls' own bodies can't: those
// that share a slow link complete their TLS records seconds apart, and all at once.
type inflow struct {
	began, last atomic.Pointer[time.Time]
}

func (f *inflow) note() {
	const precision = longestLull / 16 // which spares a fast link most writes
	last := f.last.Load()
	if last != nil && time.Since(*last) < precision {
		return
	}
	now := time.Now()
	if last == nil || now.Sub(*last) > longestLull {
		f.began.Store(&now)
	}
	f.last.Store(&now)
}

// since returns from when the reply to a call may have been under way.
func (f *inflow) since(called time.Time) time.Time {
	if began := f.began.Load(); began != nil && began.After(called) {
		return *began
	}
	return called
}

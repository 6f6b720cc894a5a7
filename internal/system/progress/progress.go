// Package progress joins a long command to whoever watches it. The work reports
// to a Tracker, a display reads it, and it ends work that has stalled.
package progress

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"baton/internal/core/fault"
	"baton/internal/system/wait"
)

// A Snapshot is the state of the work at one moment.
type Snapshot struct {
	Delivery    string // its id, once known
	Phase       string
	Done, Total int64      // bytes; Total is 0 in a phase that has no measure
	Unread      int64      // bytes that are still to be read back, before Done can reach Total
	Waiting     string     // the temporary trouble that holds the work up, or ""
	Turn        fault.Turn // the work's place, if it waits in a queue
	LacksRelays bool       // see [fault.ForLackOfRelays]
}

// Left returns the bytes that are still to be moved or read.
func (s Snapshot) Left() int64 { return max(s.Total-s.Done, 0) + s.Unread }

// A Tracker is safe for concurrent use.
type Tracker struct {
	warn func(string)

	mu       sync.Mutex
	state    Snapshot
	moved    time.Time     // the last Phase or Advance
	advanced time.Time     // the last Advance
	excused  time.Duration // the total time excused; see Excuse
	covered  time.Time     // the end of the last excused time
	busy     int           // calls of Busy that are not done
	trouble  error         // the last failure in Retry
	retried  time.Time     // when it was
	block    block         // the last since an Advance
	tried    string        // see WaitForPeers
	hint     string        // goes with tried
}

// New returns a tracker that passes warnings to warn.
func New(warn func(message string)) *Tracker { return &Tracker{warn: warn, moved: time.Now()} }

// Snapshot returns the present state.
func (t *Tracker) Snapshot() Snapshot {
	t.mu.Lock()
	defer t.mu.Unlock()
	state := t.state
	if state.Waiting != "" {
		state.Waiting = t.waiting()
	}
	return state
}

// Warn tells the user of something that does not stop the work.
func (t *Tracker) Warn(message string) { t.warn(message) }

// Name says which delivery the work is on.
func (t *Tracker) Name(delivery string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.state.Delivery = delivery
}

// Phase starts the next part of the work, which counts as progress.
func (t *Tracker) Phase(name string, totalBytes int64) { t.PhaseFrom(name, 0, totalBytes) }

// PhaseFrom is [Tracker.Phase] for a part of which some bytes are done already, so that they show in no rate.
func (t *Tracker) PhaseFrom(name string, doneBytes, totalBytes int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.state, t.moved = Snapshot{Delivery: t.state.Delivery, Phase: name, Done: doneBytes, Total: totalBytes}, time.Now()
}

// Rename is [Tracker.Phase] for a part that goes on with the same measure.
func (t *Tracker) Rename(name string) {
	t.mu.Lock()
	t.state.Phase = name
	t.mu.Unlock()
	t.Advance(0)
}

// Expect sets the bytes that are still to be read back.
func (t *Tracker) Expect(unread int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.state.Unread = unread
}

// HasRead subtracts from the bytes that are still to be read back, which counts as progress. It does not end a wait,
// since reading goes on beside the other work.
func (t *Tracker) HasRead(bytes int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.state.Unread, t.moved = max(t.state.Unread-bytes, 0), time.Now()
}

// Advance adds finished bytes to the phase. It counts as progress also for 0.
func (t *Tracker) Advance(bytes int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.state.Done += bytes
	t.state.Waiting, t.state.Turn, t.state.LacksRelays, t.moved = "", fault.Turn{}, false, time.Now()
	t.advanced, t.block = t.moved, block{}
}

// Excuse keeps the time since a message was sent, up to most, from counting against a limit. No moment is excused
// twice, and excused time is not progress: work that sends the same message again and again still ends.
func (t *Tracker) Excuse(since time.Time, most time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if since.After(t.covered) {
		t.covered = since
	}
	spent := min(most, time.Since(t.covered))
	t.covered, t.excused = t.covered.Add(spent), t.excused+spent
	t.moved, t.advanced = t.moved.Add(min(spent, time.Since(t.moved))), t.advanced.Add(min(spent, time.Since(t.advanced)))
}

// Busy stops the clock of [Tracker.Limit] until done is called. It is for work that can't report its progress. It
// does not itself count as progress.
func (t *Tracker) Busy() (done func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.busy++
	began := time.Now()
	return func() {
		t.Excuse(began, time.Since(began))
		t.mu.Lock()
		defer t.mu.Unlock()
		t.busy--
	}
}

// IsBusy reports whether some call of [Tracker.Busy] is not done.
func (t *Tracker) IsBusy() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.busy > 0
}

// Wait says what holds the work up, until the next progress.
func (t *Tracker) Wait(reason string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.state.Waiting, t.state.Turn, t.state.LacksRelays = reason, fault.Turn{}, false
}

// WaitOut is [Tracker.Wait] for an error.
func (t *Tracker) WaitOut(cause error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.state.waitOut(cause)
}

func (s *Snapshot) waitOut(cause error) {
	s.Waiting, s.Turn, s.LacksRelays = cause.Error(), fault.TurnOf(cause), fault.LacksRelays(cause)
}

// Limit returns a context that ends after timeout without progress. Its cause
// is then of class [fault.Later]. A timeout of 0 is none.
func (t *Tracker) Limit(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	if timeout <= 0 {
		return context.WithCancel(ctx)
	}
	return t.endWhen(context.WithValue(ctx, timeoutKey{}, timeout), fmt.Sprint("no progress for ", timeout), func() time.Duration {
		if t.busy > 0 {
			return timeout / 4
		}
		return timeout - time.Since(t.moved)
	})
}

// Deadline is like [Tracker.Limit], for short work: the context ends after total, however many phases there were. It
// lasts longer only while each Advance comes within gap of the one before, or by the excused time. Once a try has
// failed no time is excused, since the next try moves the same bytes again. Nor is any while the program has been
// kept from running for most of the time, since then neither the line nor the size of the answers is what is slow.
// Such a program is also slow to end, and so gives up a little earlier.
func (t *Tracker) Deadline(ctx context.Context, total, gap time.Duration) (context.Context, context.CancelFunc) {
	t.mu.Lock()
	began, before := time.Now(), t.excused
	t.mu.Unlock()
	running, stop := context.WithCancel(ctx)
	paused := wait.Pauses(running, leastPause, time.Since)
	ctx, cancel := t.endWhen(ctx, fmt.Sprint("no answer in ", total), func() time.Duration {
		stopped, passed := paused(), time.Since(began)
		left, ran := total-passed, max(passed-stopped, time.Millisecond)
		if stopped > ran {
			left -= min(time.Duration(float64(endingWork)*float64(stopped)/float64(ran)), total/4)
		} else if t.retried.Before(began) {
			left += t.excused - before
		}
		return min(max(left, time.Until(t.advanced.Add(gap))), time.Second) // it may be starved by then
	})
	context.AfterFunc(ctx, stop)
	return ctx, cancel
}

const (
	// leastPause is longer than the program's own work holds up a timer.
	leastPause = 75 * time.Millisecond
	// endingWork is about the CPU time that a list takes to end its calls.
	endingWork = 70 * time.Millisecond
)

const (
	// QueryTime keeps a query within the promised 15 s.
	QueryTime = 11 * time.Second
	// queryGap lets a long list go on past QueryTime while its items keep coming.
	queryGap = 3 * time.Second
)

// Query is the [Tracker.Deadline] of a user's query.
func (t *Tracker) Query(ctx context.Context) (context.Context, context.CancelFunc) {
	return t.Deadline(ctx, QueryTime, queryGap)
}

// endWhen returns a context that ends when no time is left. It calls left under the lock.
func (t *Tracker) endWhen(ctx context.Context, why string, left func() time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() { cancel(t.awaitStall(ctx, why, left)) }()
	return ctx, func() { cancel(nil) }
}

func (t *Tracker) awaitStall(ctx context.Context, why string, timeLeft func() time.Duration) error {
	for {
		t.mu.Lock()
		left, state, trouble, block, waiting := timeLeft(), t.state, t.trouble, t.block, t.waiting()
		tried, hint := t.tried, t.hint
		t.mu.Unlock()
		switch {
		case left > 0:
		case block.cause != nil:
			return fault.WithHint(fault.Later.Errorf("%s: %s", why, waiting), fault.Hint(block.cause))
		case trouble != nil && trouble.Error() == state.Waiting:
			return fault.WithHint(fault.Later.Errorf("%s: %s", why, state.Waiting), fault.Hint(trouble))
		case hint != "" && tried == state.Waiting:
			return fault.WithHint(fault.Later.Errorf("%s: %s", why, state.Waiting), hint)
		case state.Waiting != "":
			return fault.Later.Errorf("%s: %s", why, state.Waiting)
		default:
			return fault.Later.Errorf("%s while %s", why, state.Phase)
		}
		if err := wait.Sleep(ctx, left); err != nil {
			return err
		}
	}
}

// Retry calls try until it gives anything but an error of class [fault.Later],
// and shows each such error as what the work waits for. When ctx ends, it
// returns the cause.
func (t *Tracker) Retry(ctx context.Context, try func() error) error {
	pauses := wait.Backoff{First: 50 * time.Millisecond, Longest: 2 * time.Second}
	for {
		err := try()
		if err != nil && ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if !fault.Later.Has(err) {
			return err
		}
		t.noteRetry(err)
		pause := pauses.Next()
		if err := wait.Sleep(ctx, pause/2+rand.N(pause)); err != nil {
			return err
		}
	}
}

func (t *Tracker) noteRetry(err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.state.waitOut(err)
	t.trouble, t.retried = err, time.Now()
}

// Await is [Tracker.Retry] for a call with a result.
func Await[T any](ctx context.Context, t *Tracker, try func() (T, error)) (result T, err error) {
	err = t.Retry(ctx, func() (err error) {
		result, err = try()
		return err
	})
	return result, err
}

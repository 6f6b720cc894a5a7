// Package turns makes a process that is short of CPU finish the work that it has
// begun before it begins more. journal/taking-turns.md has the measurements.
package turns

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"time"
)

const (
	// leastTurn is long enough for the runtime to look for goroutines whose sockets are ready.
	leastTurn = time.Millisecond
	// A turn that lasts longer than lateTurn shows that goroutines are waiting for a core.
	lateTurn = 5 * leastTurn
	// widenEvery keeps a short burst of CPU from widening the queue.
	widenEvery = 20 * time.Millisecond
)

// ErrBusy means that a caller's turn did not come in time.
var ErrBusy = errors.New("too many callers are waiting for their turn")

// A Queue lets a few callers begin their work at a time. It is safe for concurrent use.
//
// A turn ends by itself once the goroutines that were ready to run have run. That takes a
// millisecond while there is CPU to spare, and longer the more work is in progress. So work
// that waits for a peer or a disk keeps nobody out, and no limit has to suit the machine.
type Queue struct {
	most    int
	timeout time.Duration

	mu      sync.Mutex
	width   int       // how many turns there may be at once
	changed time.Time // when the width was last set
	taken   int
	waiting group
}

// NewQueue returns a queue in which nobody waits longer than timeout. It has up to most
// turns at once while they end on time, and one while they are late.
func NewQueue(most int, timeout time.Duration) *Queue {
	return &Queue{most: most, width: 1, timeout: timeout}
}

// Wait returns when it is the caller's turn, which end may cut short. The names say who calls,
// from the widest group to the narrowest, such as an address and a key. Groups take turns, and so
// do the groups within each. All callers of one queue give the same number of names.
func (l *Queue) Wait(ctx context.Context, names ...string) (end func(), _ error) {
	if err := l.enter(ctx, names); err != nil {
		return nil, err
	}
	began := time.Now()
	pass := sync.OnceFunc(func() { l.pass(time.Since(began)) })
	timer := time.AfterFunc(leastTurn, func() {
		runtime.Gosched()
		pass()
	})
	return func() {
		timer.Stop()
		pass()
	}, nil
}

func (l *Queue) enter(ctx context.Context, names []string) error {
	l.mu.Lock()
	if l.taken < l.width {
		l.taken++
		l.mu.Unlock()
		return nil
	}
	place := l.waiting.join(names)
	l.mu.Unlock()

	ctx, cancel := context.WithTimeoutCause(ctx, l.timeout, ErrBusy)
	defer cancel()
	select {
	case <-place.called:
		return nil
	case <-ctx.Done():
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	select {
	case <-place.called:
		return nil
	default:
		place.leave()
		return context.Cause(ctx)
	}
}

// pass ends a turn, and calls those who are next.
func (l *Queue) pass(lasted time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if lasted > lateTurn || l.waiting.members.Len() == 0 {
		l.width, l.changed = 1, time.Now()
	} else if time.Since(l.changed) >= widenEvery {
		l.width, l.changed = min(2*l.width, l.most), time.Now()
	}
	for l.taken--; l.taken < l.width && l.waiting.members.Len() > 0; l.taken++ {
		next := l.waiting.next()
		next.leave()
		close(next.called)
	}
}

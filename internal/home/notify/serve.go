package notify

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"baton/internal/core/fault"
	"baton/internal/system/disk"
	"baton/internal/system/wait"
)

// A Setback is a hook's trouble with one message.
type Setback struct {
	Hook    string // its kind
	Message Message
	Failed  bool // and not only late
	Err     error
}

// A telling is a hook's work on one message.
type telling struct {
	Message
	name  string
	since atomic.Pointer[time.Time] // of the hook's present call; nil between calls
	done  chan struct{}
}

func (o *Outbox) serve(ctx context.Context, q *queue) {
	var tellings sync.WaitGroup
	defer tellings.Wait()
	repeats := time.NewTicker(repeatAfter)
	defer repeats.Stop()
	for {
		for _, name := range o.due(q) {
			t := &telling{name: name, done: make(chan struct{})}
			if err := read(filepath.Join(q.dir, name), &t.Message); err != nil {
				o.conclude(q, t, fmt.Errorf("an event for the %s is lost: %w", q.Kind(), err))
				continue
			}
			o.begin(q, name)
			tellings.Go(func() {
				defer close(t.done)
				if err := o.tell(ctx, q, t); err == nil || ctx.Err() == nil {
					o.conclude(q, t, err)
				}
			})
			if o.await(q, t); ctx.Err() != nil {
				return
			}
		}
		select {
		case <-q.wake:
		case <-repeats.C:
			o.mu.Lock()
			clear(q.failed)
			o.mu.Unlock()
		case <-ctx.Done():
			return
		}
	}
}

// await returns when the next message may go. A call that takes very long is not
// ended, since copying terabytes does, but it no longer holds up the others.
func (o *Outbox) await(q *queue, t *telling) {
	looks := time.NewTicker(lateAfter)
	defer looks.Stop()
	for reported := false; ; {
		select {
		case <-t.done:
			return
		case <-looks.C:
		}
		since := t.since.Load()
		if since != nil && time.Since(*since) >= passAfter {
			o.report(Setback{q.Kind(), t.Message, true, fmt.Errorf("the %s has not finished the event %s in an hour, so later events go ahead", q.Kind(), t.ID)})
			return
		}
		if waiting := len(o.due(q)); waiting > 0 && !reported {
			reported = true
			o.report(Setback{q.Kind(), t.Message, false, fmt.Errorf("the %s has not finished the event %s yet, and holds up %d more", q.Kind(), t.ID, waiting)})
		}
	}
}

func (o *Outbox) report(s Setback) {
	if o.tracker.Warn(s.Err.Error()); o.setback != nil && s.Message.ID != "" {
		o.setback(o, s)
	}
}

func read(path string, m *Message) error {
	data, err := disk.ReadFile(path)
	if err != nil {
		return err
	}
	return json.Unmarshal(data, m)
}

func (o *Outbox) tell(ctx context.Context, q *queue, t *telling) error {
	info, err := os.Stat(filepath.Join(q.dir, t.name))
	if err != nil {
		return fmt.Errorf("an event for the %s is lost: %w", q.Kind(), err)
	}
	for pause := firstPause; ; pause = min(2*pause, longestPause) {
		t.since.Store(new(time.Now()))
		call, cancel := context.WithTimeout(ctx, giveUpAfter)
		err := q.Tell(call, t.Message)
		cancel()
		t.since.Store(nil)
		away, old := fault.Later.Has(err), time.Since(info.ModTime()) > giveUpAfter
		switch {
		case err == nil:
			return nil
		case old && (!away || pause == longestPause): // after a holiday, the hook may only be starting
			return fmt.Errorf("the %s has not taken the event %s in a week, so it is dropped", q.Kind(), t.ID)
		case !away:
			return fmt.Errorf("the %s failed on the event %s: %w", q.Kind(), t.ID, err)
		}
		trouble := fmt.Sprintf("the %s is tried again: %s", q.Kind(), err)
		if o.tracker.Wait(trouble); pause == firstPause && ctx.Err() == nil {
			o.tracker.Warn(trouble)
		}
		if err := wait.Sleep(ctx, pause); err != nil {
			return err
		}
	}
}

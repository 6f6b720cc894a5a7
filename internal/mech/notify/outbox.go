// Package notify tells commands and webhooks of events. An event is on disk
// until each has been told, so each hears of it at least once, and in order,
// across restarts.
package notify

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"baton/internal/core/fault"
	"baton/internal/mech/disk"
	"baton/internal/mech/progress"
)

const (
	// format names the folder that holds an outbox's files.
	format = "1"
	// The pauses between tries of a hook that is away.
	firstPause, longestPause = 500 * time.Millisecond, time.Minute
	// giveUpAfter bounds the queue of a hook that never comes back.
	giveUpAfter = 7 * 24 * time.Hour
)

// A Message is one event.
type Message struct {
	ID   string   // the same in every run; a plain file name
	Body []byte   // JSON
	Env  [][]byte // NAME=value, for a command
}

// A Hook is told of messages, one at a time.
type Hook interface {
	// Kind names the hook's queue, and the hook in warnings.
	Kind() string
	// Tell is called again after an error of class [fault.Later].
	Tell(ctx context.Context, m Message) error
}

// An Outbox is safe for concurrent use.
type Outbox struct {
	dir     string
	tracker *progress.Tracker
	queues  []*queue
	stop    func()

	mu      sync.Mutex
	last    int64 // the highest number of a queued message
	failure error // the first with which a hook gave a message up
}

type queue struct {
	Hook
	dir  string
	wake chan struct{}
}

// Open takes the outbox in dir for the work named by what, and starts telling
// hooks of what it holds. A hook that fails or hangs holds up no other. Their
// trouble goes to tracker. The caller closes the outbox.
func Open(ctx context.Context, dir, what string, tracker *progress.Tracker, hooks ...Hook) (*Outbox, error) {
	unlock, err := disk.Lock(filepath.Join(dir, "lock"), what)
	if err != nil {
		return nil, err
	}
	o := &Outbox{dir: filepath.Join(dir, format), tracker: tracker}
	err = disk.MkdirAll(o.postedPath(""), 0o700)
	for _, hook := range hooks {
		q := &queue{hook, filepath.Join(o.dir, hook.Kind()), make(chan struct{}, 1)}
		o.queues, err = append(o.queues, q), errors.Join(err, disk.MkdirAll(q.dir, 0o700))
		for _, name := range q.pending() {
			number, _ := strconv.ParseInt(name, 10, 64)
			o.last = max(o.last, number)
		}
	}
	if err != nil {
		unlock()
		return nil, fault.Local.Wrap(err)
	}
	ctx, cancel := context.WithCancel(ctx)
	var tellers sync.WaitGroup
	for _, q := range o.queues {
		tellers.Go(func() { o.serve(ctx, q) })
	}
	o.stop = func() { cancel(); tellers.Wait(); unlock() }
	return o, nil
}

// Close stops the hooks. What they have not been told stays for the next run.
func (o *Outbox) Close() { o.stop() }

func (o *Outbox) postedPath(id string) string { return filepath.Join(o.dir, "posted", id) }

// Posted reports whether this or an earlier run has posted a message.
func (o *Outbox) Posted(id string) bool {
	_, err := os.Lstat(o.postedPath(id))
	return err == nil
}

// Post queues m for every hook, unless it was posted before. Once it returns
// nil, m survives a power cut.
func (o *Outbox) Post(m Message) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.Posted(m.ID) {
		return nil
	}
	data, err := json.Marshal(m)
	if err != nil {
		return err
	}
	o.last++
	for _, q := range o.queues {
		if err := disk.WriteFile(filepath.Join(q.dir, fmt.Sprintf("%019d", o.last)), data, 0o600); err != nil {
			return fault.Local.Wrap(err)
		}
	}
	err = disk.WriteFile(o.postedPath(m.ID), nil, 0o600)
	for _, q := range o.queues {
		select {
		case q.wake <- struct{}{}:
		default:
		}
	}
	return fault.Local.Wrap(err)
}

// Drain returns once every hook has been told all.
func (o *Outbox) Drain(ctx context.Context) error {
	for slices.ContainsFunc(o.queues, func(q *queue) bool { return len(q.pending()) > 0 }) {
		if err := progress.Sleep(ctx, 20*time.Millisecond); err != nil {
			return err
		}
	}
	return nil
}

// Failure returns an error if a hook has given up on a message since Open.
func (o *Outbox) Failure() error {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.failure == nil {
		return nil
	}
	return fault.Other.Errorf("not every event was taken: %w", o.failure)
}

func (o *Outbox) note(failure error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.failure = cmp.Or(o.failure, failure)
}

// pending returns the names of the queued messages, oldest first.
func (q *queue) pending() (names []string) {
	entries, _ := os.ReadDir(q.dir) // if it is gone, the next Post says so
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), ".") {
			names = append(names, entry.Name())
		}
	}
	return names
}

func (o *Outbox) serve(ctx context.Context, q *queue) {
	for {
		for _, name := range q.pending() {
			path := filepath.Join(q.dir, name)
			err := o.tell(ctx, q, path)
			if err != nil && ctx.Err() != nil {
				return
			}
			o.note(err) // before Drain can see the queue empty
			if err = errors.Join(err, os.Remove(path)); err != nil {
				o.tracker.Warn(err.Error())
			}
			o.tracker.Advance(0)
		}
		select {
		case <-q.wake:
		case <-ctx.Done():
			return
		}
	}
}

func (o *Outbox) tell(ctx context.Context, hook Hook, path string) error {
	var m Message
	data, readErr := disk.ReadFile(path)
	info, statErr := os.Stat(path)
	if err := errors.Join(readErr, statErr, json.Unmarshal(data, &m)); err != nil {
		return fmt.Errorf("an event for the %s is lost: %w", hook.Kind(), err)
	}
	for pause := firstPause; ; pause = min(2*pause, longestPause) {
		err := hook.Tell(ctx, m)
		if err == nil {
			return nil
		} else if !fault.Later.Has(err) || time.Since(info.ModTime()) > giveUpAfter {
			return fmt.Errorf("the %s failed on the event %s: %w", hook.Kind(), m.ID, err)
		}
		trouble := fmt.Sprintf("the %s is tried again: %s", hook.Kind(), err)
		if o.tracker.Wait(trouble); pause == firstPause && ctx.Err() == nil {
			o.tracker.Warn(trouble)
		}
		if err := progress.Sleep(ctx, pause); err != nil {
			return err
		}
	}
}

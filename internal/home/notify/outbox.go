// Package notify tells commands and webhooks of events. An event is on disk
// until each has been told, so each hears of it at least once, and first in
// order, across restarts.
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
	"baton/internal/system/disk"
	"baton/internal/system/progress"
	"baton/internal/system/wait"
)

const (
	// format names the folder that holds an outbox's files.
	format = "1"
	// The pauses between tries of a hook that is away.
	firstPause, longestPause = 500 * time.Millisecond, time.Minute
	// repeatAfter is the pause before a command gets an event on which it failed.
	repeatAfter = time.Hour
	// giveUpAfter bounds the queue of a hook that never comes back.
	giveUpAfter = 7 * 24 * time.Hour
)

// errMendable marks a failure that someone may put right. Its message stays
// for the next run, or a later hour of this one, and holds up no other.
var errMendable = errors.New("it is tried again later")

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
	failure error // the first with which a hook failed on a message
}

type queue struct {
	Hook
	dir    string
	wake   wait.Signal
	failed map[string]bool // the messages that wait for their repeat; under the outbox's mu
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
		q := &queue{hook, filepath.Join(o.dir, hook.Kind()), wait.NewSignal(), map[string]bool{}}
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
		q.wake.Raise()
	}
	return fault.Local.Wrap(err)
}

// Drain returns once every hook has taken each message, or failed on it.
func (o *Outbox) Drain(ctx context.Context) error {
	for slices.ContainsFunc(o.queues, func(q *queue) bool { return len(o.due(q)) > 0 }) {
		if err := wait.Sleep(ctx, 20*time.Millisecond); err != nil {
			return err
		}
	}
	return nil
}

// Failure returns an error if a hook has failed on a message since Open.
func (o *Outbox) Failure() error {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.failure == nil {
		return nil
	}
	return fault.Other.Errorf("not every event was taken: %w", o.failure)
}

// conclude takes a message off those that are due, and reports its failure.
func (o *Outbox) conclude(q *queue, name string, failure error) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.failure = cmp.Or(o.failure, failure)
	if errors.Is(failure, errMendable) {
		q.failed[name] = true
		return failure
	}
	return errors.Join(failure, os.Remove(filepath.Join(q.dir, name)))
}

func (o *Outbox) due(q *queue) []string {
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.DeleteFunc(q.pending(), func(name string) bool { return q.failed[name] })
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
	repeats := time.NewTicker(repeatAfter)
	defer repeats.Stop()
	for {
		for _, name := range o.due(q) {
			err := o.tell(ctx, q, filepath.Join(q.dir, name))
			if err != nil && ctx.Err() != nil {
				return
			}
			if err = o.conclude(q, name, err); err != nil {
				o.tracker.Warn(err.Error())
			}
			o.tracker.Advance(0)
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

func (o *Outbox) tell(ctx context.Context, hook Hook, path string) error {
	var m Message
	data, readErr := disk.ReadFile(path)
	info, statErr := os.Stat(path)
	if err := errors.Join(readErr, statErr, json.Unmarshal(data, &m)); err != nil {
		return fmt.Errorf("an event for the %s is lost: %w", hook.Kind(), err)
	}
	for pause := firstPause; ; pause = min(2*pause, longestPause) {
		err := hook.Tell(ctx, m)
		away, old := fault.Later.Has(err), time.Since(info.ModTime()) > giveUpAfter
		switch {
		case err == nil:
			return nil
		case old && (!away || pause == longestPause): // after a holiday, the hook may only be starting
			return fmt.Errorf("the %s has not taken the event %s in a week, so it is dropped", hook.Kind(), m.ID)
		case !away:
			return fmt.Errorf("the %s failed on the event %s: %w", hook.Kind(), m.ID, err)
		}
		trouble := fmt.Sprintf("the %s is tried again: %s", hook.Kind(), err)
		if o.tracker.Wait(trouble); pause == firstPause && ctx.Err() == nil {
			o.tracker.Warn(trouble)
		}
		if err := wait.Sleep(ctx, pause); err != nil {
			return err
		}
	}
}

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
	// lateAfter is how long a message may keep others waiting before that is reported, and
	// passAfter how long one call of a hook may do so at all.
	lateAfter, passAfter = time.Minute, time.Hour
	// giveUpAfter bounds the queue of a hook that never comes back.
	giveUpAfter = 7 * 24 * time.Hour
)

// errMendable marks a failure that someone may put right. Its message stays
// for the next run, or a later hour of this one, and holds up no other.
var errMendable = errors.New("it is tried again later")

// Mendable returns a hook's failure as one after which its message is repeated.
func Mendable(err error) error { return fmt.Errorf("%w; %w", err, errMendable) }

// A Message is one event.
type Message struct {
	ID   string   // the same in every run; a plain file name
	Body []byte   // JSON
	Env  [][]byte // NAME=value, for a command
	// About is the kind of hook whose [Setback] this tells of, if it does. That hook does not get it.
	About string `json:",omitempty"`
}

// A Hook is told of messages, one at a time unless a call takes over an hour.
type Hook interface {
	// Kind names the hook's queue, and the hook in warnings.
	Kind() string
	// Tell is called again after an error of class [fault.Later], and later after one that is [Mendable].
	Tell(ctx context.Context, m Message) error
}

// An Outbox is safe for concurrent use.
type Outbox struct {
	dir     string
	tracker *progress.Tracker
	queues  []*queue
	stop    func()
	setback func(*Outbox, Setback)

	mu      sync.Mutex
	last    int64 // the highest number of a queued message
	failure error // the first with which a hook failed on a message
}

type queue struct {
	Hook
	dir     string
	wake    wait.Signal
	failed  map[string]bool // the messages that wait for their repeat; under the outbox's mu
	running map[string]bool // those that it is being told of; likewise
}

// Open takes the outbox in dir for the work named by what, and starts telling
// hooks of what it holds. A hook that fails or hangs holds up no other. Their
// trouble goes to tracker, and to setback unless that is nil. The caller closes the outbox.
func Open(ctx context.Context, dir, what string, tracker *progress.Tracker, setback func(*Outbox, Setback), hooks ...Hook) (*Outbox, error) {
	unlock, err := disk.Lock(filepath.Join(dir, "lock"), what)
	if err != nil {
		return nil, err
	}
	o := &Outbox{dir: filepath.Join(dir, format), tracker: tracker, setback: setback}
	err = disk.MkdirAll(o.postedPath(""), 0o700)
	for _, hook := range hooks {
		q := &queue{hook, filepath.Join(o.dir, hook.Kind()), wait.NewSignal(), map[string]bool{}, map[string]bool{}}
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
	o.warnOfStranded()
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
		if q.Kind() == m.About {
			continue
		}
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
	for o.busy() {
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

func (o *Outbox) begin(q *queue, name string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	q.running[name] = true
}

// conclude takes a message off those that are due. It reports a failure first, so that
// [Outbox.Drain] also waits for what is posted about it.
func (o *Outbox) conclude(q *queue, t *telling, failure error) {
	if failure != nil {
		o.report(Setback{q.Kind(), t.Message, true, failure})
	}
	o.tracker.Advance(0)
	o.mu.Lock()
	defer o.mu.Unlock()
	delete(q.running, t.name)
	if o.failure = cmp.Or(o.failure, failure); errors.Is(failure, errMendable) {
		q.failed[t.name] = true
	} else if err := os.Remove(filepath.Join(q.dir, t.name)); err != nil {
		q.failed[t.name] = true
		o.tracker.Warn(err.Error())
	}
}

// due returns the messages that the hook is to be told of next.
func (o *Outbox) due(q *queue) []string {
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.DeleteFunc(q.pending(), func(name string) bool { return q.failed[name] || q.running[name] })
}

// busy reports whether some hook has a message that it has neither taken nor failed on.
func (o *Outbox) busy() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.ContainsFunc(o.queues, func(q *queue) bool {
		return slices.ContainsFunc(q.pending(), func(name string) bool { return !q.failed[name] })
	})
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

// warnOfStranded tells of messages that wait for a kind of hook which this run lacks.
func (o *Outbox) warnOfStranded() {
	entries, _ := os.ReadDir(o.dir) // Open has just made it
	for _, entry := range entries {
		left := queue{dir: filepath.Join(o.dir, entry.Name())}
		if left.dir == o.postedPath("") || slices.ContainsFunc(o.queues, func(q *queue) bool { return q.dir == left.dir }) {
			continue
		}
		if waiting := len(left.pending()); waiting > 0 {
			o.tracker.Warn(fmt.Sprintf("this run has no %s, and %d of the earlier events wait for one", entry.Name(), waiting))
		}
	}
}

// Package notify tells commands and webhooks of events. An event is on disk
// until each has been told, so each hears of it at least once, and first in
// order, across restarts.
package notify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"baton/internal/core/fault"
	"baton/internal/system/disk"
	"baton/internal/system/progress"
	"baton/internal/system/wait"
)

const (
	// format names the folder that holds an outbox's files.
	format   = "1"
	lockName = "lock"
	// The pauses between tries of a hook that is away.
	firstPause, longestPause = 500 * time.Millisecond, time.Minute
	// repeatAfter is the pause before a command gets an event on which it failed.
	repeatAfter = time.Hour
	// lateAfter is how long a message may keep others waiting before that is reported, and
	// passAfter how long one call of a hook may do so at all.
	lateAfter, passAfter = time.Minute, time.Hour
	// longestCall ends a call of a hook that never returns. Its message is repeated.
	longestCall = 7 * 24 * time.Hour
)

// errMendable marks a failure that someone may put right. Its message stays
// for the next run, or a later hour of this one, and holds up no other.
var errMendable = errors.New("it is tried again later")

// Mendable returns a hook's failure as one after which its message is repeated.
func Mendable(err error) error { return fmt.Errorf("%w; %w", err, errMendable) }

// A Message is one event.
type Message struct {
	ID   string   // the same in every run; a plain file name, whose part before any dot is its subject
	Body []byte   // JSON
	Env  [][]byte // NAME=value, for a command
	// About is the kind of hook whose [Setback] this tells of, if it does. That hook does not get it.
	About string `json:",omitempty"`
	// Undoes has the topics of the subject's earlier messages that this one makes untrue. If such a
	// one is repeated after the hook has taken this, this follows it again, so that the last word is true.
	Topic  string   `json:",omitempty"`
	Undoes []string `json:",omitempty"`

	file string // that holds it for the hook, unless the disk has refused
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

	mu      sync.Mutex // also for the queues' letters
	posted  *ledger
	unsaved []posting // oldest first
	last    int64     // the highest number of a queued message
	failure error     // the first with which a hook failed on a message
}

// Open takes the outbox in dir for the work named by what, and starts telling
// hooks of what it holds. A hook that fails or hangs holds up no other. Their
// trouble goes to tracker, and to setback unless that is nil. The caller closes the outbox.
func Open(ctx context.Context, dir, what string, tracker *progress.Tracker, setback func(*Outbox, Setback), hooks ...Hook) (*Outbox, error) {
	return OpenAsHeir(ctx, dir, what, "", tracker, setback, hooks...)
}

// OpenAsHeir is [Open] for an outbox that first takes over the messages that wait in the closed ones beside it, if those were
// last used for the same owner, which stands for the hooks. It warns of those that it leaves. With no owner it takes none.
func OpenAsHeir(ctx context.Context, dir, what, owner string, tracker *progress.Tracker, setback func(*Outbox, Setback), hooks ...Hook) (*Outbox, error) {
	unlock, err := disk.Lock(filepath.Join(dir, lockName), what)
	if err != nil {
		return nil, err
	}
	o := &Outbox{dir: dir, tracker: tracker, setback: setback}
	if err := o.load(hooks); err != nil {
		unlock()
		return nil, fault.Local.Wrap(err)
	}
	if owner != "" {
		if err := o.inheritAll(owner); err != nil {
			tracker.Warn("events of a watch on another folder may be left: " + err.Error())
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	var tellers sync.WaitGroup
	for _, q := range o.queues {
		tellers.Go(func() { o.serve(ctx, q) })
	}
	tellers.Go(func() {
		for more := true; more; {
			more = wait.Sleep(ctx, longestPause) == nil
			o.mu.Lock()
			_ = o.save() // its first failure was warned of
			o.mu.Unlock()
		}
	})
	o.stop = func() { cancel(); tellers.Wait(); unlock() }
	return o, nil
}

func (o *Outbox) load(hooks []Hook) (err error) {
	if o.posted, err = readLedger(filepath.Join(o.dir, format, ledgerName)); err != nil {
		return err
	}
	for _, hook := range hooks {
		q, err := openQueue(hook, filepath.Join(o.dir, format, hook.Kind()))
		if err != nil {
			return err
		}
		o.queues, o.last = append(o.queues, q), max(o.last, q.lastNumber())
	}
	for _, q := range o.queues {
		for _, l := range q.letters {
			if l.Place > 0 && !o.posted.has(l.ID) { // a kill came in the middle of its post
				o.enter(l.posting)
			}
		}
	}
	return o.warnOfStranded()
}

// Close stops the hooks. What they have not been told stays for the next run.
func (o *Outbox) Close() { o.stop() }

// Posted reports whether this or an earlier run has posted a message.
func (o *Outbox) Posted(id string) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.posted.has(id)
}

// History returns the ids that this and earlier runs have posted of a subject, oldest first.
func (o *Outbox) History(subject string) []string {
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.Clone(o.posted.ids[subject])
}

// Post queues m for every hook, unless it was posted before. It then survives a power cut. While the
// disk refuses it, the hooks get it from memory, and a later run takes it for not posted.
func (o *Outbox) Post(m Message) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if !o.posted.has(m.ID) {
		o.last++
		o.enter(posting{Message: m, Place: o.posted.nextPlace(m.ID), number: o.last})
	}
}

func (o *Outbox) enter(p posting) {
	o.posted.add(p.ID)
	for _, q := range o.queues {
		if q.Kind() != p.About && q.find(p.number) == nil {
			q.add(&letter{posting: p})
		}
	}
	o.unsaved = append(o.unsaved, p)
	if first, err := len(o.unsaved) == 1, o.save(); err != nil && first {
		o.tracker.Warn("events are told, but not kept for the next run until this is mended: " + err.Error())
	}
}

// save notes a message as posted only once each hook has it on disk, or has taken it.
func (o *Outbox) save() error {
	for ; len(o.unsaved) > 0; o.unsaved = o.unsaved[1:] {
		p := o.unsaved[0]
		for _, q := range o.queues {
			if l := q.find(p.number); l != nil {
				if err := q.store(l); err != nil {
					return err
				}
			}
		}
		if err := o.posted.store(p.ID, p.Place); err != nil {
			return err
		}
	}
	return nil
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

// begin returns the message that the hook is to be told of next, or nil.
func (o *Outbox) begin(q *queue) *telling {
	o.mu.Lock()
	defer o.mu.Unlock()
	due := q.due()
	if len(due) == 0 {
		return nil
	}
	l := due[0]
	l.running = true
	err := q.load(l)
	return &telling{Message: l.Message, letter: l, unread: err, done: make(chan struct{})}
}

// conclude takes a message off those that are due. It reports a failure first, so that
// [Outbox.Drain] also waits for what is posted about it.
func (o *Outbox) conclude(q *queue, t *telling, failure error) {
	if failure != nil && t.letter.Taken { // the hook may well be unable to do its work twice
		o.tracker.Warn(fmt.Sprintf("the %s had taken the event %s, and has failed on its repeat", q.Kind(), t.ID))
		failure = nil
	}
	if failure != nil {
		o.report(Setback{q.Kind(), t.Message, true, failure})
	}
	o.tracker.Advance(0)
	o.mu.Lock()
	defer o.mu.Unlock()
	o.failure = cmp.Or(o.failure, failure)
	if t.letter.running, t.letter.failed = false, errors.Is(failure, errMendable); !t.letter.failed {
		if err := q.finish(t.letter); err != nil {
			o.tracker.Warn(err.Error())
		}
	}
}

// repeat makes the messages on which the hook has failed due again.
func (o *Outbox) repeat(q *queue) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, l := range q.letters {
		l.failed = false
	}
}

// waiting counts the messages that are due.
func (o *Outbox) waiting(q *queue) int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(q.due())
}

// busy reports whether some hook has a message that it has neither taken nor failed on.
func (o *Outbox) busy() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.ContainsFunc(o.queues, func(q *queue) bool {
		return slices.ContainsFunc(q.letters, func(l *letter) bool { return !l.failed && !q.rests(l) })
	})
}

// Package watch fetches deliveries from trusted senders as they arrive, or follows those
// that the user sent. The record says what is left to do, so a watch can be killed at any moment.
package watch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/role/account"
)

// What a watch tells of.
const (
	Arrived   account.EventKind = "arrived"   // from a trusted sender, and ready to fetch
	Untrusted account.EventKind = "untrusted" // from anyone else, and left alone
	Received  account.EventKind = "received"
	Failed    account.EventKind = "failed" // and tried again later
	Ended     account.EventKind = "ended"  // it can't be received any more

	Blocked   account.EventKind = "blocked" // the watch can't look for deliveries
	Unblocked account.EventKind = "unblocked"
)

// longestPause bounds the time between tries of a delivery that keeps failing.
const longestPause = time.Hour

// A Fetched is a package on disk whose receipt is on record.
type Fetched struct {
	Path, Title, HashList string
}

// An Event is what a watch tells of.
type Event struct {
	account.Event
	Fetched
	Err error
}

// Config says what to watch for.
type Config struct {
	// Account reads the records. Its tracker gets the warnings.
	Account  *account.Account
	Out      string
	Lock     *Lock         // on Out
	PastFile string        // keeps what had ended before the first look
	Every    time.Duration // between looks at the record nodes
	Network  string        // tells its spells of trouble from those of the watches on other networks; "" for the home's own
	Once     bool          // try what is there now, and return

	// Trusted is asked at each look, so that a change to a group takes effect.
	Trusted func() ([]identity.ID, error)
	// Fetch receives a delivery into dir, or gives up when it stalls. It is called
	// for one delivery at a time.
	Fetch func(ctx context.Context, id delivery.ID, dir string) (Fetched, error)
	// Tell gets an event that Told does not know. Told knows it from then on, also in later runs.
	Tell func(Event) error
	Told func(eventID string) bool
}

// An entry is what the watch knows of one delivery.
type entry struct {
	status   account.Status
	wanted   bool
	settled  bool // nothing more can become of it
	failures int
	notUntil time.Time
	missed   error // why it can no longer be had, if this run told of that
}

type outcome struct {
	*entry
	Fetched
	err       error
	overtaken bool
}

type watch struct {
	Config
	entries  map[delivery.ID]*entry
	fetching *entry
	pause    context.CancelCauseFunc // of that fetch
	past     past
	trouble  trouble
	spells   int // of trouble, whose end has been told
}

func newWatch(config Config) (w *watch, err error) {
	w = &watch{Config: config, entries: map[delivery.ID]*entry{}}
	w.past, err = readPast(w.PastFile)
	return w, err
}

// Run watches until ctx ends, and then returns nil. No outage and no delivery
// ends it. With Once it returns the failures of all deliveries.
func Run(ctx context.Context, config Config) error {
	w, err := newWatch(config)
	if err != nil {
		return err
	}
	if w.Once {
		return w.once(ctx)
	}
	looks, outcomes := time.NewTimer(0), make(chan outcome, 1)
	defer looks.Stop()
	for {
		select {
		case <-ctx.Done():
			if w.fetching != nil {
				<-outcomes
			}
			return nil
		case <-looks.C:
			w.note(ctx, w.look(ctx))
			looks.Reset(w.Every)
		case done := <-outcomes:
			w.fetching = nil
			w.pause(nil)
			w.conclude(ctx, done)
		}
		switch due := w.due(); {
		case ctx.Err() != nil || len(due) == 0:
		case w.fetching == nil:
			w.begin(ctx, due[0], outcomes)
		case due[0].failures == 0 && byDeadline(due[0].status, w.fetching.status) < 0:
			w.pause(errOvertaken)
		}
	}
}

// errOvertaken ends a fetch that resumes after a more urgent one.
var errOvertaken = errors.New("a delivery that expires sooner goes first")

func (w *watch) begin(ctx context.Context, e *entry, outcomes chan<- outcome) {
	ctx, w.pause = context.WithCancelCause(ctx)
	w.fetching = e
	go func(s account.Status) {
		done := w.fetch(ctx, e, s)
		done.overtaken = errors.Is(context.Cause(ctx), errOvertaken)
		outcomes <- done
	}(e.status)
}

func (w *watch) once(ctx context.Context) error {
	failures := []error{w.look(ctx)}
	for _, e := range w.due() {
		done := w.fetch(ctx, e, e.status)
		if w.conclude(ctx, done); done.err != nil {
			failures = append(failures, fmt.Errorf("delivery %s: %w", e.status.Delivery.Short(), done.err))
		}
	}
	for _, e := range w.entries {
		if e.missed != nil {
			failures = append(failures, fmt.Errorf("delivery %s: %w", e.status.Delivery.Short(), e.missed))
		}
	}
	return errors.Join(failures...)
}

// due returns what can be fetched now: first what has failed least, then what expires first, then the oldest.
func (w *watch) due() (due []*entry) {
	for _, e := range w.entries {
		if e.wanted && !time.Now().Before(e.notUntil) {
			due = append(due, e)
		}
	}
	slices.SortFunc(due, func(a, b *entry) int {
		return cmp.Or(a.failures-b.failures, byDeadline(a.status, b.status), account.Older(a.status, b.status))
	})
	return due
}

// byDeadline puts those without one last.
func byDeadline(a, b account.Status) int {
	order := a.Deadline().Compare(b.Deadline())
	if a.Deadline().IsZero() || b.Deadline().IsZero() {
		return -order
	}
	return order
}

// folder gives each delivery a place of its own, so that no sender chooses a
// name in Out, and two packages of one name never meet. One that is begun stays,
// though a late stamp may move the date of the handoff.
func (w *watch) folder(s account.Status) string {
	suffix := "_" + s.Delivery.Short()
	entries, _ := os.ReadDir(w.Out) // the fetch says what is wrong with it
	for _, entry := range entries {
		if date, same := strings.CutSuffix(entry.Name(), suffix); same && len(date) == len(time.DateOnly) {
			return filepath.Join(w.Out, entry.Name())
		}
	}
	return filepath.Join(w.Out, s.Sent().Format(time.DateOnly)+suffix)
}

func (w *watch) fetch(ctx context.Context, e *entry, s account.Status) outcome {
	if err := w.Lock.Hold(); err != nil { // Out is not made again, which could fill the disk under a lost mount
		return outcome{entry: e, err: err}
	}
	got, err := w.Fetch(ctx, s.Delivery, w.folder(s))
	return outcome{entry: e, Fetched: got, err: err}
}

func (w *watch) conclude(ctx context.Context, done outcome) {
	if done.err == nil {
		if done.err = w.tell(done.status, Event{Fetched: done.Fetched}, Received); done.err == nil {
			done.wanted, done.settled = false, true
			return
		}
	}
	if ctx.Err() != nil || done.overtaken {
		return
	}
	done.failures++
	pause := min(min(w.Every, longestPause)<<min(done.failures, 20), longestPause)
	done.notUntil = time.Now().Add(pause)
	if w.told(done.status, Failed) && !w.Once {
		w.Account.Progress.Warn(fmt.Sprintf("delivery %s is tried again in %s: %s", done.status.Delivery.Short(), pause, done.err))
	}
	var err error
	switch refused := fault.NotFound.Has(done.err); {
	case refused && over(done.status):
		err = w.end(done.entry)
	case !refused || done.failures > 1: // after the first refusal, the next look may tell of an end
		err = w.tell(done.status, Event{Err: done.err}, Failed)
	}
	if err != nil {
		w.note(ctx, err)
	}
}

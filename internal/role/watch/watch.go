// Package watch fetches deliveries from trusted senders as they arrive. The
// record says what is left to do, so a watch can be killed at any moment.
package watch

import (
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
	"baton/internal/core/record"
	"baton/internal/role/account"
)

// What a watch tells of.
const (
	Arrived   account.EventKind = "arrived"   // from a trusted sender, and ready to fetch
	Untrusted account.EventKind = "untrusted" // from anyone else, and left alone
	Received  account.EventKind = "received"
	Failed    account.EventKind = "failed" // and tried again later
	Ended     account.EventKind = "ended"  // cancelled, expired or revoked after it arrived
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
	Account *account.Account
	Out     string
	Every   time.Duration // between looks at the record nodes
	Once    bool          // try what is there now, and return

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
}

type outcome struct {
	*entry
	Fetched
	err error
}

type watch struct {
	Config
	entries  map[delivery.ID]*entry
	fetching *entry
	trouble  string // that was last warned of
}

// Run watches until ctx ends, and then returns nil. No outage and no delivery
// ends it. With Once it returns the failures of all deliveries.
func Run(ctx context.Context, config Config) error {
	w := &watch{Config: config, entries: map[delivery.ID]*entry{}}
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
			w.warn(ctx, w.look(ctx))
			looks.Reset(w.Every)
		case done := <-outcomes:
			w.fetching = nil
			w.conclude(ctx, done)
		}
		if w.fetching == nil && ctx.Err() == nil {
			if due := w.due(); len(due) > 0 {
				next, status := due[0], due[0].status
				w.fetching = next
				go func() { outcomes <- w.fetch(ctx, next, status) }()
			}
		}
	}
}

func (w *watch) once(ctx context.Context) error {
	failures := []error{w.look(ctx)}
	for _, e := range w.due() {
		done := w.fetch(ctx, e, e.status)
		if w.conclude(ctx, done); done.err != nil {
			failures = append(failures, fmt.Errorf("delivery %s: %w", e.status.Delivery.Short(), done.err))
		}
	}
	return errors.Join(failures...)
}

// warn tells of trouble when it starts, not at each look.
func (w *watch) warn(ctx context.Context, err error) {
	if err == nil {
		w.trouble = ""
	} else if class := fmt.Sprint(fault.ClassOf(err)); class != w.trouble && ctx.Err() == nil {
		w.trouble = class
		w.Account.Progress.Warn("the watch goes on, but: " + err.Error())
	}
}

// look reads the records that may have changed, and tells of what is new.
func (w *watch) look(ctx context.Context) error {
	trusted, err := w.Trusted()
	if err != nil {
		for _, e := range w.entries {
			e.wanted = false
		}
		return err
	}
	catalog, err := w.Account.Catalog(ctx)
	if err != nil {
		return err
	}
	catalog.IDs = slices.DeleteFunc(catalog.IDs, func(id delivery.ID) bool {
		e := w.entries[id]
		if e != nil && !slices.Contains(trusted, e.status.From) {
			e.wanted = false
			return e.settled || e.status.Mine == "" || e.status.State != record.Uploading
		}
		return e != nil && e.settled
	})
	statuses, err := w.Account.Statuses(ctx, catalog)
	for _, s := range statuses {
		if w.entries[s.Delivery] == nil {
			w.entries[s.Delivery] = &entry{}
		}
		if e := w.entries[s.Delivery]; e != w.fetching {
			e.status = s
			err = errors.Join(err, w.judge(e, slices.Contains(trusted, s.From)))
		}
	}
	return err
}

// judge decides whether a delivery is to be fetched.
func (w *watch) judge(e *entry, trusted bool) error {
	s := e.status
	over := s.Released || s.State == record.Cancelled || s.State == record.Expired
	e.wanted, e.settled = false, over
	switch {
	case w.told(e, Received):
		e.settled = true
	case s.Mine == record.Complete:
		// Either it was received by hand, or a kill came between the receipt and the event.
		_, err := os.Lstat(w.folder(s))
		e.wanted = trusted && err == nil && w.told(e, Arrived)
		e.settled = !e.wanted
	case (over || s.Mine == record.Revoked) && w.told(e, Arrived):
		return w.tell(e, Event{}, Ended)
	case over || s.Mine == record.Revoked || s.Mine == "" || s.State == record.Uploading:
	case !trusted:
		return w.tell(e, Event{}, Untrusted)
	default:
		err := w.tell(e, Event{}, Arrived)
		e.wanted = err == nil
		return err
	}
	return nil
}

// due returns what can be fetched now: first what has failed least, then the oldest.
func (w *watch) due() (due []*entry) {
	for _, e := range w.entries {
		if e.wanted && !time.Now().Before(e.notUntil) {
			due = append(due, e)
		}
	}
	slices.SortFunc(due, func(a, b *entry) int {
		if a.failures != b.failures {
			return a.failures - b.failures
		}
		return account.Older(a.status, b.status)
	})
	return due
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
	if _, err := os.Stat(w.Out); err != nil { // making it again could fill the disk under a lost mount
		return outcome{entry: e, err: fault.Local.Wrap(err)}
	}
	got, err := w.Fetch(ctx, s.Delivery, w.folder(s))
	return outcome{e, got, err}
}

func (w *watch) conclude(ctx context.Context, done outcome) {
	if done.err == nil {
		if done.err = w.tell(done.entry, Event{Fetched: done.Fetched}, Received); done.err == nil {
			done.wanted, done.settled = false, true
			return
		}
	}
	if ctx.Err() != nil {
		return
	}
	done.failures++
	pause := min(min(w.Every, longestPause)<<min(done.failures, 20), longestPause)
	done.notUntil = time.Now().Add(pause)
	if w.told(done.entry, Failed) && !w.Once {
		w.Account.Progress.Warn(fmt.Sprintf("delivery %s is tried again in %s: %s", done.status.Delivery.Short(), pause, done.err))
	}
	if !fault.NotFound.Has(done.err) { // for that, the next look tells of the end
		w.warn(ctx, w.tell(done.entry, Event{Err: done.err}, Failed))
	}
}

func (w *watch) told(e *entry, kind account.EventKind) bool {
	return w.Told(account.Event{Kind: kind, Status: e.status}.ID())
}

func (w *watch) tell(e *entry, event Event, kind account.EventKind) error {
	if w.told(e, kind) {
		return nil
	}
	event.Event = account.Event{Kind: kind, Status: e.status}
	return w.Tell(event)
}

package watch

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/record"
	"baton/internal/role/account"
	"baton/internal/system/wait"
)

// A sentWatch follows the deliveries that the user has sent or is a deputy for.
type sentWatch struct {
	*watch
	lookouts account.Lookouts
	// before has the deliveries that were delivered or had ended at the first look, with the events that
	// are taken for told. One that can't change any more has none. It is nil before the first look.
	before map[delivery.ID]account.History
	ended  map[delivery.ID]bool // in this run, and all is told
}

// RunSent is like [Run], for the user's own deliveries: it reports what happens to them, and fetches nothing. Of
// config it needs only Account, Began, PastFile, Spells, Every, Timeout, Once, Overdue, ReadTitles, Tell and History.
func RunSent(ctx context.Context, config Config) (err error) {
	w := &sentWatch{watch: &watch{Config: config}, lookouts: account.NewLookouts(config.Spells), ended: map[delivery.ID]bool{}}
	if w.before, err = readPast[account.History](w.PastFile); err != nil {
		return err
	} else if w.Once {
		return w.withRetries(ctx, w.look)
	}
	for pause := time.Duration(0); wait.Sleep(ctx, pause) == nil; pause = w.Every {
		w.note(ctx, w.look(ctx))
	}
	return timeout(ctx)
}

func (w *sentWatch) look(ctx context.Context) error {
	defer func(began time.Time) { w.Began = cmp.Or(w.Began, began) }(time.Now())
	viewer, err := w.Account.Viewer()
	if err != nil {
		return err
	}
	statuses, err := w.read(ctx, w.settled)
	statuses = slices.DeleteFunc(statuses, func(s account.Status) bool {
		w.ended[s.Delivery] = !viewer.Manages(s) && s.Released // a recipient may yet be made a deputy
		return !viewer.Manages(s)
	})
	if w.before == nil {
		if err == nil {
			err = w.noteBefore(viewer, statuses)
		}
		if err != nil {
			return err
		}
	}
	w.lookouts.Judge(ctx, w.Account, statuses, w.history)
	w.ReadTitles(ctx, statuses)
	now := sync.OnceValue(func() time.Time { return w.Account.Now(ctx) })
	for _, s := range statuses {
		if !w.settled(s.Delivery) {
			err = errors.Join(err, w.tellNews(viewer, s, now()))
		}
	}
	return err
}

func (w *sentWatch) tellNews(viewer account.Viewer, s account.Status, now time.Time) error {
	told := w.history(s.Delivery)
	events := viewer.Events(s, told)
	if e, news := s.Overdue(told, w.Overdue, now); news {
		events = append(events, e)
	}
	for _, e := range events {
		if err := w.Tell(Event{Event: e}); err != nil {
			return err
		}
	}
	// A recipient who has all the files can still sign after the release.
	w.ended[s.Delivery] = s.Released && !slices.ContainsFunc(s.Recipients, func(r account.Recipient) bool { return r.Collected && r.State != record.Complete })
	return nil
}

func (w *sentWatch) settled(id delivery.ID) bool {
	told, past := w.before[id]
	return w.ended[id] || past && told == nil
}

func (w *sentWatch) history(id delivery.ID) account.History {
	return slices.Concat(w.before[id], w.History(id))
}

// noteBefore keeps the first start in an old home from telling of all that it ever sent.
func (w *sentWatch) noteBefore(viewer account.Viewer, statuses []account.Status) error {
	before := map[delivery.ID]account.History{}
	for _, s := range statuses {
		if w.endedSinceStart(s) {
			continue
		}
		if over(s) {
			before[s.Delivery] = nil
		} else if s.Arrived() {
			for _, e := range viewer.Events(s, nil) {
				before[s.Delivery] = append(before[s.Delivery], e.ID())
			}
		}
	}
	err := writePast(w.PastFile, before)
	if err == nil {
		w.before = before
	}
	return err
}

// endedSinceStart reports whether s was sent, was delivered or ran out after a start that did not get to its first look.
func (w *sentWatch) endedSinceStart(s account.Status) bool {
	since := func(t time.Time) bool { return !w.Began.IsZero() && !t.Before(w.Began.Truncate(time.Second)) }
	if s.Arrived() {
		return since(s.HandedOff) || since(s.KeepFrom)
	}
	return since(cmp.Or(s.HandedOff, s.Offered)) || !s.Cancelled && since(cmp.Or(s.KeptUntil, s.Expires))
}

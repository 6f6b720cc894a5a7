package watch

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"
	"strconv"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/record"
	"baton/internal/role/account"
)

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
		if e != nil && !slices.Contains(trusted, e.status.From) && (e.status.Mine == "" || w.told(e.status, Untrusted)) {
			e.wanted = false
			return true
		}
		return e != nil && e.settled
	})
	statuses, err := w.Account.Statuses(ctx, catalog)
	if w.past == nil && err == nil {
		err = w.notePast(statuses, closed)
	}
	var read []*entry
	for _, s := range statuses {
		if w.past == nil && closed(s) && !w.told(s, Arrived) { // it may belong to the past
			continue
		}
		if w.entries[s.Delivery] == nil {
			w.entries[s.Delivery] = &entry{}
		}
		if e := w.entries[s.Delivery]; e != w.fetching {
			e.status, read = s, append(read, e)
		}
	}
	for _, e := range read {
		err = errors.Join(err, w.judge(e, slices.Contains(trusted, e.status.From)))
	}
	return err
}

// judge decides whether a delivery is to be fetched. One that the user's key has received
// elsewhere is fetched too, since a receipt puts no files here.
func (w *watch) judge(e *entry, trusted bool) error {
	s := e.status
	e.wanted, e.settled = false, false
	arrived := w.told(s, Arrived)
	switch {
	case w.told(s, Received):
		e.settled = true
	case s.Mine == "" || s.HandedOff.IsZero() || closed(s) && w.past[s.Delivery] && !arrived:
		e.settled = over(s) || s.MyStanding == record.Complete
	case trusted && arrived && w.mayBeHere(s):
		e.wanted = true
	case trusted && w.hasLater(s):
		e.settled = over(s)
		return w.tell(s, Event{}, account.Replaced)
	case !over(s) && s.MyStanding != record.Revoked && trusted:
		err := w.tell(s, Event{}, Arrived)
		e.wanted = err == nil
		return err
	case trusted || arrived && closed(s):
		return w.end(e)
	default:
		err := w.tell(s, Event{}, Untrusted)
		e.settled = err == nil && over(s)
		return err
	}
	return nil
}

// hasLater reports whether the watch has fetched the version that replaces s, or can.
func (w *watch) hasLater(s account.Status) bool {
	e := w.entries[s.ReplacedBy]
	if e == nil {
		return false
	}
	later := e.status
	return later.From == s.From && later.Mine != "" && later.MyStanding != record.Revoked && (!over(later) || w.told(later, Received))
}

// mayBeHere reports whether a kill may have come between the receipt and the event.
func (w *watch) mayBeHere(s account.Status) bool {
	if s.Mine != record.Complete || w.told(s, Ended) {
		return false
	}
	_, err := os.Lstat(w.folder(s))
	return err == nil && s.MyStanding == record.Complete
}

// end tells why a delivery will not be received. One who is revoked may be named again, so
// the delivery's own end is another event.
func (w *watch) end(e *entry) error {
	s, event := e.status, Event{}
	switch {
	case s.MyStanding == record.Revoked:
		event.Err, event.Turn = fault.NotFound.Errorf("the sender has revoked it"), "revoked"
	case s.MyStanding == record.Complete:
		event.Err = fault.NotFound.Errorf("your key has signed for it elsewhere, and it can no longer be fetched here")
	case s.Standing == record.Delivered:
		event.Err = fault.NotFound.Errorf("another of your team has signed for it, and the relays no longer keep it")
	default:
		event.Err = fault.NotFound.Errorf("it is %s", s.Standing)
	}
	if e.wanted = false; !w.Told(eventOf(s, event, Ended).ID()) {
		if err := w.tell(s, event, Ended); err != nil {
			return err
		}
		if s.MyStanding != record.Revoked && s.Standing != record.Cancelled { // what the sender has taken back is not missed
			e.missed = event.Err
		}
	}
	e.settled = over(s)
	return nil
}

func eventOf(s account.Status, e Event, kind account.EventKind) Event {
	e.Kind, e.Status = kind, s
	return e
}

func (w *watch) told(s account.Status, kind account.EventKind) bool {
	return w.Told(eventOf(s, Event{}, kind).ID())
}

func (w *watch) tell(s account.Status, e Event, kind account.EventKind) error {
	if e = eventOf(s, e, kind); w.Told(e.ID()) {
		return nil
	}
	return w.Tell(e)
}

// A trouble keeps the watch from looking.
type trouble struct {
	since  time.Time
	warned fault.Class
}

// note takes the outcome of a look. It warns of trouble when that starts, and tells the hooks
// once it needs a person: at once if waiting can't mend it, and otherwise when it has lasted.
func (w *watch) note(ctx context.Context, err error) {
	if ctx.Err() != nil {
		return
	}
	if err == nil {
		w.trouble = trouble{}
	} else if class := fault.ClassOf(err); w.trouble.since.IsZero() || class != w.trouble.warned {
		w.trouble = trouble{cmp.Or(w.trouble.since, time.Now()), class}
		w.Account.Progress.Warn("the watch goes on, but: " + err.Error())
	}
	var none account.Status
	spell := w.openSpell()
	blocked := w.Told(eventOf(none, spell, Blocked).ID())
	switch spell.Err = err; {
	case err == nil && blocked:
		_ = w.tell(none, spell, Unblocked) // or at the next look
	case err != nil && (!fault.Later.Has(err) || time.Since(w.trouble.since) >= w.Account.Home.Network.Timers.Heartbeat):
		_ = w.tell(none, spell, Blocked) // likewise
	}
}

// openSpell returns the turn of the present spell of trouble, or of the next. An earlier run may have begun it.
func (w *watch) openSpell() (spell Event) {
	for ; ; w.spells++ {
		spell.Turn = w.Network + strconv.Itoa(w.spells+1)
		if !w.Told(eventOf(account.Status{}, spell, Unblocked).ID()) {
			return spell
		}
	}
}

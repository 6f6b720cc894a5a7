package watch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/role/account"
	"baton/internal/role/recipient"
)

// look reads the records that may have changed, and reports what is new.
func (w *watch) look(ctx context.Context) error {
	defer func(began time.Time) {
		if w.past == nil {
			w.Began = cmp.Or(w.Began, began)
		}
	}(time.Now())
	trusted, err := w.Trusted()
	if err != nil {
		for _, e := range w.entries {
			e.wanted = false
		}
		return err
	}
	statuses, err := w.read(ctx, func(id delivery.ID) bool {
		e := w.entries[id]
		if e != nil && !w.trusts(trusted, e.status) && w.told(e.status, Untrusted) && !w.told(e.status, Arrived) {
			e.wanted = false
			return true
		}
		return e != nil && e.settled
	})
	if w.past == nil && err == nil {
		err = w.notePast(statuses)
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
	for _, e := range read { // each may depend on its later versions
		err = errors.Join(err, w.judge(ctx, e, w.trusts(trusted, e.status)))
	}
	return err
}

// read tries once to read the user's deliveries, except those to skip. With an error, it returns those that could be read.
func (w *watch) read(ctx context.Context, skip func(delivery.ID) bool) ([]account.Status, error) {
	if w.Once {
		var cancel func()
		ctx, cancel = w.Account.Progress.Limit(ctx, w.Timeout)
		defer cancel()
	}
	catalog, err := w.Account.Catalog(ctx)
	if err != nil {
		return nil, err
	}
	w.ids = slices.Clone(catalog.IDs)
	catalog.IDs = slices.DeleteFunc(catalog.IDs, skip)
	return w.Account.Statuses(ctx, catalog)
}

// trusts takes what comes by an upload link only if the user has asked for that, whoever sent it:
// a link also serves a key that the network has never admitted, or has withdrawn.
func (w *watch) trusts(trusted []identity.ID, s account.Status) bool {
	named := slices.Contains(trusted, s.From)
	if s.Request == (account.Origin{}) {
		return named
	}
	return w.Requests && (named || s.Request.By == w.Account.Home.Key.ID() || slices.Contains(trusted, s.Request.By))
}

// judge decides whether a delivery is to be fetched. One that the user's key has received
// elsewhere is fetched too, since a receipt puts no files here.
func (w *watch) judge(ctx context.Context, e *entry, trusted bool) error {
	s := e.status
	e.wanted, e.settled = false, false
	arrived := w.told(s, Arrived)
	switch {
	case w.told(s, Received):
		e.settled = true
	case s.Mine == "" || s.HandedOff.IsZero() || w.past.excuses(s) && !arrived:
		e.settled = over(s) || s.MyStanding == record.Complete
	case trusted && w.overtaken(s):
		return w.end(ctx, e)
	case !over(s) && s.MyStanding != record.Revoked && trusted:
		err := w.tell(s, Event{}, Arrived)
		e.wanted = err == nil
		return err
	case trusted && arrived && w.mayBeHere(ctx, s):
		e.wanted = true
	case trusted || arrived && closed(s):
		return w.end(ctx, e)
	default:
		err := w.tell(s, Event{}, Untrusted)
		e.settled = err == nil && over(s)
		return err
	}
	return nil
}

// overtaken reports whether the watch has received a later version of s. A hook that got s now would end with the
// wrong files, unless the sender has gone back to s by adding the user to it.
func (w *watch) overtaken(s account.Status) bool {
	for next, hops := s.ReplacedBy, len(w.entries); next != (delivery.ID{}) && hops >= 0; hops-- {
		if e := w.entries[next]; w.History(next).Has(Received) && (e == nil || !s.AddedAfter(e.status)) {
			return true
		} else if e != nil && e.status.Replaced() {
			next = e.status.ReplacedBy
		} else {
			next = w.replacerOf(next)
		}
	}
	return false
}

// replacerOf returns a version that says that it replaces id, or zero. The user may not be named in id itself.
func (w *watch) replacerOf(id delivery.ID) (later delivery.ID) {
	for _, e := range w.entries {
		if e.status.Replaces == id && (later == delivery.ID{} || w.told(e.status, Received)) {
			later = e.status.Delivery
		}
	}
	return later
}

// endOvertaken ends the deliveries that wait although a later version has been received.
func (w *watch) endOvertaken(ctx context.Context, received account.Status) {
	for _, e := range w.entries {
		if e.status.Delivery == received.Replaces && e.status.From == received.From { // its mark may have come since the look
			e.status.ReplacedBy = received.Delivery
		}
		if e.wanted && w.overtaken(e.status) {
			if err := w.end(ctx, e); err != nil {
				w.note(ctx, err)
			}
		}
	}
}

// mayBeHere reports whether a kill may have come between the receipt and the event.
func (w *watch) mayBeHere(ctx context.Context, s account.Status) bool {
	if _, news := w.news(s, Event{}, Ended); s.MyStanding != record.Complete || !news {
		return false
	}
	path, err := w.Folder.find(ctx, s, w.label(s.Delivery), w.Name(s.Delivery), nil)
	return path != "" || err != nil // the fetch says what is wrong
}

// end reports why a delivery will not be received, and deletes its partial data once it is over, or at once in a
// bucket. A revoked user may be named again, so the delivery's own end is a separate event.
func (w *watch) end(ctx context.Context, e *entry) error {
	s, event, overtaken := e.status, Event{}, w.overtaken(e.status)
	switch {
	case overtaken && !closed(s):
		event.Err = fault.NotFound.Errorf("a later version has been received first")
	case s.MyStanding == record.Revoked:
		event.Err, event.Turn = fault.NotFound.Errorf("the sender has revoked it"), "revoked"
	case s.MyStanding == record.Complete:
		event.Err = fault.NotFound.Errorf("your key has signed for it elsewhere, and it can no longer be fetched here")
	case s.Standing == record.Delivered:
		event.Err = fault.NotFound.Errorf("another of your team has signed for it, and the relays no longer keep it")
	default:
		event.Err = fault.NotFound.Errorf("it is %s", s.Standing)
	}
	_, news := w.news(s, event, Ended)
	if e.wanted = false; w.told(s, Arrived) && (news || over(s)) {
		if event.Path = w.remains(ctx, s); ctx.Err() != nil {
			return context.Cause(ctx)
		}
	}
	if err := w.tell(s, event, Ended); err != nil {
		return err
	}
	if news && !takenBack(s) && !overtaken { // what the sender has taken back is not missed
		e.missed = event.Err
	}
	e.settled = over(s) || overtaken
	return nil
}

// remains returns the package of a delivery that has ended, if it had got its final name by then.
func (w *watch) remains(ctx context.Context, s account.Status) string {
	path, err := w.Folder.find(ctx, s, w.label(s.Delivery), w.Name(s.Delivery), func(place string) (err error) {
		if over(s) || w.overtaken(s) || w.Folder.inBucket() { // parts are billed
			err = w.Discard(s.Delivery, place)
		}
		for _, line := range recipient.Leftovers(w.Account.Home, s.Delivery) {
			w.Account.Progress.Warn(line)
		}
		return err
	})
	if err != nil && ctx.Err() == nil {
		w.Account.Progress.Warn(fmt.Sprintf("delivery %s may have left files: %s", s.Delivery.Short(), err))
	}
	if w.Folder.inBucket() { // the name is there from the first object on
		return ""
	}
	return path
}

// label returns what stands for a delivery in the name of its folder. A sender can make short ids alike.
func (w *watch) label(id delivery.ID) string {
	if slices.ContainsFunc(w.ids, func(other delivery.ID) bool {
		return other != id && other.Short() == id.Short() && w.History(other).Has(Arrived)
	}) {
		return id.String()
	}
	return id.Short()
}

// undoneBy lists, for each kind of event, the kinds after which it is reported again if it is true again.
var undoneBy = map[account.EventKind][]account.EventKind{
	Arrived: {Untrusted, Ended}, Untrusted: {Arrived, Ended}, Failed: {Arrived}, Ended: {Arrived, Untrusted, Failed},
}

// news returns e as an event of a kind about s, and whether that is to be told.
func (w *watch) news(s account.Status, e Event, kind account.EventKind) (_ Event, news bool) {
	return newsIn(w.History(s.Delivery), s, e, kind)
}

func newsIn(h account.History, s account.Status, e Event, kind account.EventKind) (_ Event, news bool) {
	e.Kind, e.Status = kind, s
	e.Event, news = h.Anew(e.Event, func(t account.Told) bool { return slices.Contains(undoneBy[kind], t.Kind) })
	return e, news
}

func (w *watch) told(s account.Status, kind account.EventKind) bool {
	return w.History(s.Delivery).Has(kind)
}

func (w *watch) tell(s account.Status, e Event, kind account.EventKind) error {
	if kind == Received { // each folder gets a copy of its own
		e.Turn = digest.Sum("watched folder", []byte(w.Folder.dir)).String()[:12]
	}
	here, news := w.news(s, e, kind)
	if !news {
		return nil
	}
	if undoneBy[kind] != nil { // the same hooks may know its id from another folder
		var all account.History
		for _, histories := range w.Elsewhere() {
			all = append(all, histories[s.Delivery.String()]...)
		}
		if again, news := newsIn(append(all, w.History(s.Delivery)...), s, e, kind); news {
			here = again
		}
	}
	return w.Tell(here)
}

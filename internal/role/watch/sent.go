package watch

import (
	"context"
	"errors"
	"reflect"
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/role/account"
	"baton/internal/system/wait"
)

// A follower tells of what happens to the deliveries that the user sent.
type follower struct {
	*watch
	relays account.Lookouts
	last   map[delivery.ID]account.Status // of which all has been told
}

// FollowSent tells of all that the user's own deliveries show, until ctx ends, and then returns
// nil. No outage ends it. It needs no Out, Lock, Trusted or Fetch.
func FollowSent(ctx context.Context, config Config) error {
	w, err := newWatch(config)
	if err != nil {
		return err
	}
	f := follower{w, account.Lookouts{}, map[delivery.ID]account.Status{}}
	if f.Once {
		return f.look(ctx)
	}
	for more := true; more; more = wait.Sleep(ctx, f.Every) == nil {
		f.note(ctx, f.look(ctx))
	}
	return nil
}

func (f follower) look(ctx context.Context) error {
	catalog, err := f.Account.Catalog(ctx)
	if err != nil {
		return err
	}
	sent, err := f.Account.Statuses(ctx, catalog)
	sent = slices.DeleteFunc(sent, func(s account.Status) bool { return s.From != f.Account.Home.ID() })
	if f.past == nil && err == nil {
		err = f.notePast(sent, finished)
	}
	if f.past == nil {
		return err
	}
	for _, s := range f.relays.Judge(ctx, f.Account, sent) {
		old := f.past[s.Delivery] && finished(s) && !f.told(s, account.HandedOff)
		if !old && !reflect.DeepEqual(s, f.last[s.Delivery]) {
			err = errors.Join(err, f.tellAll(s))
		}
	}
	return err
}

func (f follower) tellAll(s account.Status) error {
	for _, e := range s.Events(f.Told) {
		if err := f.tell(s, Event{Event: e}, e.Kind); err != nil {
			return err
		}
	}
	f.last[s.Delivery] = s
	return nil
}

// finished reports whether its sender waits for nothing more. An add can change that.
func finished(s account.Status) bool { return over(s) || s.Arrived() }

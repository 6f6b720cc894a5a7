package baton

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"baton/internal/core/fault"
	"baton/internal/files/tree"
	"baton/internal/home"
	"baton/internal/home/notify"
	"baton/internal/role/account"
	"baton/internal/role/recipient"
	"baton/internal/role/watch"
	"baton/internal/system/disk"
	"baton/internal/system/progress"
	"baton/internal/system/wait"
)

// DefaultEvery is how often a watch looks for deliveries, unless it is told otherwise.
const DefaultEvery = 10 * time.Second

const (
	shortestEvery = 100 * time.Millisecond
	// watchPatience is how long a stalled delivery keeps the others waiting.
	watchPatience = 2 * time.Minute
)

// WatchOptions describe a watch. Only From and Out are needed, or else Sent.
type WatchOptions struct {
	// Sent follows all the deliveries that the user sent, with the events of [Client.Wait], and receives nothing.
	Sent bool
	From []string // the trusted senders: contacts, ids and @groups, read again at each look
	Out  string   // each delivery gets a folder of its own in it
	Hooks

	Every    time.Duration // between looks; 0 is [DefaultEvery]
	Once     bool          // receive what is there now, and return
	HashList bool          // write an ASC MHL hash list beside each delivery's folder
	Limit    int64         // bytes a second; 0 is none
	// Timeout ends a try that makes no progress, and with Once the wait for the hooks.
	// If it is 0 a try has two minutes, and the hooks as long as they take. Below 0, both have.
	Timeout time.Duration

	// The rest is for a display, and may be nil. Started is called once nothing is wrong with the options.
	Started func(out string)
	// Seen gets each event when it is queued for the hooks. A crash may lose one.
	Seen func(Event)
	// Observe is called for each try, as [Observe] would be, to give it a report of its own.
	Observe func(context.Context) (_ context.Context, stop func())
}

// Watch receives and signs for every delivery from trusted senders, one at a time and the most
// urgent first, and never overwrites. One that fails is tried again later. No outage ends it: it returns nil when ctx ends,
// and the next watch on Out goes on from there. With Once it fails unless all arrived and no hook failed.
func (c *Client) Watch(ctx context.Context, o WatchOptions) error {
	w := &watcher{WatchOptions: o, client: c, places: c.home.Places("watched", "folders"), fetching: semaphore.NewWeighted(1)}
	hooks, err := o.list()
	if err != nil {
		return public(err)
	}
	looks := progress.With(ctx, progress.New(progress.From(ctx).Warn)) // which are no progress of a download
	_, err = call(looks, c.query, func(user *account.Account) (none struct{}, _ error) { return none, w.run(ctx, user, hooks) })
	return err
}

// A watcher is one call of [Client.Watch].
type watcher struct {
	WatchOptions
	client   *Client
	places   home.Places
	seeing   sync.Mutex
	fetching *semaphore.Weighted // one delivery at a time, from whichever network
}

func (w *watcher) run(ctx context.Context, user *account.Account, hooks []notify.Hook) error {
	if err := w.prepare(); err != nil {
		return err
	}
	dir, err := outboxDir(user, "watch", w.Out) // which is empty with Sent
	if err != nil {
		return err
	}
	setback := func(outbox *notify.Outbox, s notify.Setback) {
		if err := w.tellSetback(outbox, s); err != nil {
			user.Progress.Warn(err.Error())
		}
	}
	outbox, err := notify.Open(ctx, dir, "baton watch", user.Progress, setback, hooks...)
	if err != nil {
		return err
	}
	defer outbox.Close()
	lock, run := &watch.Lock{Dir: w.Out, Warn: user.Progress.Warn}, watch.Run
	defer lock.Release()
	if w.Sent {
		run = watch.FollowSent
	} else if err := lock.Hold(); err != nil {
		return err
	}
	if w.Started != nil {
		w.Started(w.Out)
	}
	follow := func(ctx context.Context, there *Client, network string) error {
		_, err := call(progress.With(ctx, user.Progress), there.query, func(user *account.Account) (none struct{}, _ error) {
			return none, run(ctx, watch.Config{
				Account: user, Out: w.Out, Every: w.Every, Once: w.Once, Trusted: w.trusted, Told: outbox.Posted,
				Fetch: func(ctx context.Context, id DeliveryID, dir string) (watch.Fetched, error) {
					return w.fetch(ctx, there, id, dir)
				},
				Lock: lock, PastFile: filepath.Join(dir, network+"past.1"), Network: network,
				Tell: func(e watch.Event) error { return w.tell(user, outbox, e) },
			})
		})
		return err
	}
	err = w.onEveryNetwork(ctx, follow)
	if !w.Once {
		return err
	}
	user.Progress.Phase(tellingLast, 0)
	ctx, cancel := user.Progress.Limit(ctx, w.Timeout)
	defer cancel()
	return cmp.Or(err, outbox.Drain(ctx), outbox.Failure())
}

// onEveryNetwork runs follow on the home's own network, and beside that on each from which it has links, now or later.
func (w *watcher) onEveryNetwork(ctx context.Context, follow func(ctx context.Context, there *Client, network string) error) error {
	group := new(errgroup.Group)
	if !w.Once { // with Once, one network's failure must not cut the others short
		group, ctx = errgroup.WithContext(ctx)
	}
	group.Go(func() error { return follow(ctx, w.client, "") })
	for followed := map[*Client]bool{}; !w.Sent; {
		others, err := w.client.others()
		if err != nil {
			group.Go(func() error { return err })
		}
		for _, there := range others {
			if !followed[there] {
				followed[there] = true
				group.Go(func() error { return follow(ctx, there, there.home.Network.ID.Short()+"-") })
			}
		}
		if w.Once || wait.Sleep(ctx, w.Every) != nil {
			break
		}
	}
	return group.Wait()
}

// prepare finds at the start what would make every delivery fail.
func (w *watcher) prepare() error {
	if w.Every = cmp.Or(w.Every, DefaultEvery); w.Every < shortestEvery {
		return fault.Usage.Errorf("a watch looks every %s at most", shortestEvery)
	}
	if w.Sent && (len(w.From) > 0 || w.Out != "" || w.HashList || w.Limit != 0) {
		return fault.Usage.Errorf("a watch of what you sent receives nothing, so it takes no senders, folder, hash list or limit")
	} else if w.Sent {
		return nil
	}
	if trusted, err := w.trusted(); err != nil {
		return err
	} else if len(trusted) == 0 || w.Out == "" {
		return fault.Usage.Errorf("a watch needs a sender to trust, and a folder")
	}
	if err := cmp.Or(resolve(&w.Out), w.places.CheckMounted(w.Out)); err != nil {
		return err
	}
	err := os.MkdirAll(w.Out, 0o777)
	if err == nil {
		w.Out, err = disk.RealPath(w.Out)
	}
	if err == nil {
		err = w.places.Note(w.Out)
	}
	return fault.Local.Wrap(err)
}

func (w *watcher) trusted() ([]ID, error) { return w.client.home.People(w.From) }

func (w *watcher) tell(user *account.Account, outbox *notify.Outbox, e watch.Event) error {
	if e.Kind == watch.Ended {
		for _, line := range recipient.Leftovers(user.Home, e.Status.Delivery) {
			user.Progress.Warn(line)
		}
	}
	if w.Sent {
		e.Title = w.client.Label(e.Status.Delivery).Title
	}
	shown := newEvent(e)
	err := post(outbox, shown, "")
	if err == nil {
		w.see(shown)
	}
	return err
}

// tellSetback tells of one hook's trouble with an event. Trouble with that in turn is only warned of.
func (w *watcher) tellSetback(outbox *notify.Outbox, s notify.Setback) error {
	e, err := eventIn(s.Message)
	if e.Kind = EventHookLate; s.Failed {
		e.Kind = EventHookFailed
	}
	e.ID, e.Time = fmt.Sprintf("%s.%s.%s", e.ID, e.Kind, s.Hook), noticed()
	if err != nil || s.Message.About != "" || outbox.Posted(e.ID) {
		return err
	}
	e.Text, e.Error, e.Code = fmt.Sprintf("%s: the %s, on %s", e.Kind, s.Hook, e.Text), s.Err.Error(), int(fault.Other)
	if err = post(outbox, e, s.Hook); err == nil {
		w.see(e)
	}
	return err
}

func (w *watcher) see(e Event) {
	w.seeing.Lock()
	defer w.seeing.Unlock()
	if w.Seen != nil {
		w.Seen(e)
	}
}

func (w *watcher) fetch(ctx context.Context, there *Client, id DeliveryID, dir string) (watch.Fetched, error) {
	if err := w.fetching.Acquire(ctx, 1); err != nil {
		return watch.Fetched{}, err
	}
	defer w.fetching.Release(1)
	if err := w.places.CheckMounted(dir); err != nil {
		return watch.Fetched{}, err
	}
	if w.Observe != nil {
		var stop func()
		ctx, stop = w.Observe(ctx)
		defer stop()
	}
	tracker := progress.From(ctx)
	tracker.Advance(0) // the time since the last try was no stall
	ctx, cancel := tracker.Limit(progress.With(ctx, tracker), cmp.Or(w.Timeout, watchPatience))
	defer cancel()
	return call(ctx, there.transfer(w.Limit, false), func(user *account.Account) (watch.Fetched, error) {
		options := user.Receiving(id)
		options.Out = dir
		got, err := tree.Abandonable(ctx, tracker, dir, func() (recipient.Result, error) { return recipient.Receive(ctx, options) })
		if err != nil {
			return watch.Fetched{}, err
		}
		list, err := previewHashList(ctx, user, id, ReceiveOptions{})
		if err != nil {
			return watch.Fetched{}, err
		}
		fetched := watch.Fetched{Path: got.Path, Title: list.Listing.Title}
		if !w.HashList {
			return fetched, nil
		}
		file := filepath.Clean(dir) + ".mhl"
		if err := list.CheckPlace(file, got.Path); err != nil { // no later try would do better
			user.Progress.Warn(err.Error())
			return fetched, nil
		}
		fetched.HashList = file
		return fetched, list.Save(ctx, file, got.Path, user.Progress)
	})
}

package baton

import (
	"context"
	"path/filepath"
	"time"

	"baton/internal/core/fault"
	"baton/internal/home/eventlog"
	"baton/internal/home/notify"
	"baton/internal/role/account"
	"baton/internal/role/watch"
)

// WatchSentOptions configure [Client.WatchSent]. All fields are optional.
type WatchSentOptions struct {
	Hooks
	// Overdue is how long a recipient may take to sign, from the handoff or from when it was added. 0 is for ever.
	Overdue time.Duration

	// These are as in [WatchOptions].
	Every, Timeout time.Duration
	Once           bool
	Started        func()
	Seen           func(Event)
}

// WatchSent sends hooks the events that [Client.Wait] would, for all of the user's deliveries, and also reports
// recipients that are overdue. It skips deliveries that were delivered or had ended before it was first called. It
// returns as [Client.Watch] does, and the next call continues from there. A home can run one such watch with hooks
// at a time, and one without.
func (c *Client) WatchSent(ctx context.Context, o WatchSentOptions) error {
	w := &watcher{WatchOptions: WatchOptions{Hooks: o.Hooks, Every: o.Every, Timeout: o.Timeout, Once: o.Once, Seen: o.Seen}, client: c}
	return w.call(ctx, sentEvents, func(user *account.Account, hooks []notify.Hook) error {
		if o.Overdue < 0 {
			return fault.Usage.Errorf("the time until a recipient is overdue can't be negative")
		}
		name := "hooks"
		if len(hooks) == 0 { // a run without hooks must not consume the hooks' events
			name = "display"
		}
		dir, err := user.Home.WorkDir("watch-sent", name)
		if err != nil {
			return err
		}
		began, err := notify.FirstOpened(dir)
		if err != nil {
			return err
		}
		outbox, err := notify.Open(ctx, eventlog.Of(user.Home), dir, "baton watch --sent", user.Progress, w.setback(user), hooks...)
		if err != nil {
			return err
		}
		defer outbox.Close()
		if o.Started != nil {
			o.Started()
		}
		readTitles := func(ctx context.Context, all []account.Status) { c.ReadLabels(ctx, each(all, statusOf)...) }
		return w.serve(ctx, outbox, watch.RunSent, watch.Config{
			Account: user, Began: began, PastFile: filepath.Join(dir, pastName), Spells: spellsIn(dir), Overdue: o.Overdue, ReadTitles: readTitles,
		})
	})
}

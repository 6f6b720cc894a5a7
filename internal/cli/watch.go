package cli

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"baton/internal/cli/output"
	"baton/internal/cli/program"
	"baton/internal/cli/units"
	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/mech/home"
	"baton/internal/mech/notify"
	"baton/internal/mech/progress"
	"baton/internal/mech/transport"
	"baton/internal/role/account"
	"baton/internal/role/recipient"
	"baton/internal/role/watch"
)

const (
	defaultEvery, shortestEvery = 10 * time.Second, 100 * time.Millisecond
	// watchPatience is how long a stalled delivery keeps the others waiting.
	watchPatience = 2 * time.Minute
)

// A watcher is one run of `baton watch`.
type watcher struct {
	hookFlags
	from           []string
	out            string
	every          time.Duration
	once, hashList bool

	cmd  *cobra.Command
	home *home.Home
}

func watchCommand() *cobra.Command {
	w := &watcher{every: defaultEvery}
	w.cmd = &cobra.Command{
		Use:   "watch --from WHO[,WHO] --out DIR",
		Short: "Receive deliveries from trusted senders as they arrive",
		Long: `Receive every delivery from the senders that you name, each into a new folder in
DIR, and sign for it. Nothing is overwritten. A delivery that fails is tried again
later, and stops no other. The command runs until it is stopped, and can be
restarted at any time.`,
		Example: `  baton watch --from @clients --out /mnt/ingest --mhl --exec ./ingest.sh`,
		Args:    cobra.NoArgs,
		PreRunE: refuseEmpty("out"),
		RunE:    func(*cobra.Command, []string) error { return w.run() },
	}
	flags := w.cmd.Flags()
	flags.StringArrayVar(&w.from, "from", nil, "the trusted senders, `WHO`: contacts, ids or @groups")
	flags.StringVar(&w.out, "out", "", "the folder `DIR` to write into; it is made if need be")
	flags.Var((*units.Duration)(&w.every), "every", "look for deliveries this often")
	flags.BoolVar(&w.once, "once", false, "receive what is there now and exit, with 0 only if all arrived and no hook failed")
	flags.BoolVar(&w.hashList, "mhl", false, "write an ASC MHL hash list beside each delivery's folder")
	w.add(w.cmd)
	addLimitFlag(w.cmd)
	must(w.cmd.MarkFlagRequired("from"))
	must(w.cmd.MarkFlagRequired("out"))
	must(w.cmd.MarkFlagDirname("out"))
	must(w.cmd.RegisterFlagCompletionFunc("from", completeContacts))
	return w.cmd
}

func (w *watcher) run() error {
	if w.every < shortestEvery {
		return fault.Usage.Errorf("--every is at least %s", shortestEvery)
	}
	hooks, err := w.hooks(w.cmd)
	if err != nil {
		return err
	}
	if w.home, err = openHome(w.cmd); err != nil {
		return err
	}
	if err := w.prepare(); err != nil {
		return err
	}
	ctx, printer := w.cmd.Context(), output.For(w.cmd)
	user := account.New(w.home, &transport.Link{}, progress.New(printer.Warn))
	defer user.Close()
	outbox, err := openOutbox(ctx, user, "watch", w.out, hooks)
	if err != nil {
		return err
	}
	defer outbox.Close()
	if !w.once {
		printer.Notef("Watching for deliveries, which go into %s. Ctrl-C ends it.", w.out)
	}
	err = watch.Run(ctx, watch.Config{
		Account: user, Out: w.out, Every: w.every, Once: w.once, Trusted: w.trusted, Fetch: w.fetch, Told: outbox.Posted,
		Tell: func(e watch.Event) error {
			if e.Kind == watch.Ended {
				for _, line := range recipient.Leftovers(w.home, e.Status.Delivery) {
					user.Progress.Warn(line)
				}
			}
			shown, err := post(outbox, e)
			if err != nil {
				return err
			}
			return printer.Result("event", shown, shown.line())
		},
	})
	if w.once {
		return cmp.Or(err, w.drain(user.Progress, outbox), outbox.Failure())
	}
	return err
}

// prepare finds at the start what would make every delivery fail.
func (w *watcher) prepare() (err error) {
	if trusted, err := w.trusted(); err != nil {
		return err
	} else if len(trusted) == 0 {
		return fault.Usage.Errorf("--from names nobody")
	}
	if err := w.places().CheckMounted(w.out); err != nil {
		return err
	}
	if err = os.MkdirAll(w.out, 0o777); err == nil {
		w.out, err = realPath(w.out)
	}
	if err == nil {
		err = w.places().Note(w.out)
	}
	return fault.Local.Wrap(err)
}

func (w *watcher) places() home.Places { return w.home.Places("watched", "folders") }

func (w *watcher) drain(tracker *progress.Tracker, outbox *notify.Outbox) error {
	tracker.Phase("telling of the last events", 0)
	ctx, cancel := tracker.Limit(w.cmd.Context(), program.Patience(w.cmd, program.Patient))
	defer cancel()
	return outbox.Drain(ctx)
}

func (w *watcher) trusted() ([]identity.ID, error) { return account.People(w.home, w.from) }

func (w *watcher) fetch(_ context.Context, id delivery.ID, dir string) (watch.Fetched, error) {
	if err := w.places().CheckMounted(dir); err != nil {
		return watch.Fetched{}, err
	}
	return asUserOf(w.cmd, w.home, watchPatience, func(ctx context.Context, user *account.Account) (watch.Fetched, error) {
		options := user.Receiving(id)
		options.Out = dir
		got, err := recipient.Receive(ctx, options)
		if err != nil {
			return watch.Fetched{}, err
		}
		list, err := previewHashList(ctx, user, id, nil)
		if err != nil {
			return watch.Fetched{}, err
		}
		fetched := watch.Fetched{Path: got.Path, Title: list.Listing.Title}
		if !w.hashList {
			return fetched, nil
		}
		file := filepath.Clean(dir) + ".mhl"
		if err := checkHashList(list, file, got.Path); err != nil { // no later try would do better
			user.Progress.Warn(err.Error())
			return fetched, nil
		}
		fetched.HashList = file
		return fetched, list.Save(ctx, file, got.Path, user.Progress)
	})
}

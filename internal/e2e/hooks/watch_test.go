package hooks

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"baton"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

// A listener is a hook that notes the kinds of events.
type listener struct {
	mu    sync.Mutex
	kinds []baton.EventKind
}

func (l *listener) hear(_ context.Context, e baton.Event) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.kinds = append(l.kinds, e.Kind)
	return nil
}

func (l *listener) heard() []baton.EventKind {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.kinds)
}

// background runs work until stop is called.
func background(ctx context.Context, work func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() { work(ctx) })
	return func() { cancel(); running.Wait() }
}

// eventsOf returns what a watch with --json has printed about one delivery.
func eventsOf(t *testing.T, id string, watch cluster.Result) (events []string) {
	t.Helper()
	for _, line := range ct.Must(cluster.Lines[struct{ Event, Delivery string }](watch))(t) {
		if line.Delivery == id {
			events = append(events, line.Event)
		}
	}
	return events
}

func TestAWaitThatStartsAgainTellsOfAShortageOnlyAfterTenMinutes(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		d, hook := newDesk(t), new(listener)
		id, client := d.send(6, "--to", "bob"), ct.Client(t, d.alice)
		follow := func(ctx context.Context) {
			_, _ = client.Wait(d.alice.Context(ctx), id, baton.WaitOptions{Hooks: baton.Hooks{Func: hook.hear}}) // only its stop ends it
		}
		stop := background(t.Context(), follow)
		defer stop()
		ct.Eventually(t, time.Minute, func() error { return has(hook.heard(), baton.EventHandedOff) })
		ct.Check(t, d.Relays()[0].Kill())
		killed := time.Now()
		ct.Eventually(t, 200*time.Second, func() error {
			status, err := cluster.Last[struct{ Custody string }](d.alice.JSON(t.Context(), "status", id))
			return errors.Join(err, ct.Want("the custody", status.Custody, "short"))
		})
		stop()
		defer background(t.Context(), follow)()
		time.Sleep(time.Until(killed.Add(9 * time.Minute)))
		if slices.Contains(hook.heard(), baton.EventShort) {
			t.Fatalf("within nine minutes the hook has heard %v", hook.heard())
		}
		ct.Eventually(t, 20*time.Minute, func() error { return has(hook.heard(), baton.EventShort) })
	})
}

func TestOnceWaitsForRecordNodesThatRestart(t *testing.T) {
	ct.Quick(t)
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		d := newDesk(t)
		id := d.send(6, "--to", "bob")
		for _, node := range d.Records()[:2] {
			ct.Check(t, node.Kill())
		}
		watch := d.bob.Start(t.Context(), d.watch("--once", "--timeout", "1h", "--json")...)
		time.Sleep(3 * time.Second)
		for _, node := range d.Records()[:2] {
			ct.Check(t, node.Restart(t.Context()))
		}
		ct.Check(t, endsWith(eventsOf(t, id, watch.Wait()), "received"))
	})
}

// Bob is revoked and added again. While he fetches he is revoked once more, and then the delivery is cancelled.
func TestAWatchTellsOfASecondRevocation(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		d := newDesk(t)
		d.do(d.bob, d.watch("--once")...)
		id := d.send(10<<20, "--to", "bob")
		d.do(d.alice, "revoke", id, "--to", "bob")
		watch := d.bob.Start(t.Context(), d.watch("--every", "300ms", "--limit", "300kB", "--json")...)
		time.Sleep(5 * time.Second)
		d.do(d.alice, "add", id, "--to", "bob")
		time.Sleep(5 * time.Second)
		d.do(d.alice, "revoke", id, "--to", "bob")
		time.Sleep(15 * time.Second)
		d.do(d.alice, "cancel", id)
		time.Sleep(5 * time.Second)
		ct.Check(t, watch.Signal(os.Interrupt))
		events := slices.Concat(eventsOf(t, id, watch.Wait()), eventsOf(t, id, d.bob.JSON(t.Context(), d.watch("--once")...)))
		ct.Check(t, ct.Want("the events", strings.Join(events, " "), "ended arrived ended"))
	})
}

func TestOnceDoesNotFailForWhatIsTakenBackWhileItFetchesAnother(t *testing.T) {
	t.Parallel()
	for verb, flags := range map[string][]string{"cancel": nil, "revoke": {"--to", "bob"}} {
		t.Run(verb, func(t *testing.T) {
			t.Parallel()
			ct.InFakeTime(t, func(t *testing.T) {
				d := newDesk(t)
				d.do(d.bob, d.watch("--once")...)
				first := d.send(3e6, "--to", "bob")
				time.Sleep(time.Second)
				second := d.send(4, "--to", "bob")
				watch := d.bob.Start(t.Context(), d.watch("--once", "--limit", "500kB", "--json")...)
				time.Sleep(2 * time.Second)
				d.do(d.alice, append([]string{verb, second}, flags...)...)
				ct.Check(t, endsWith(eventsOf(t, first, watch.Wait()), "received"))
				ct.Check(t, endsWith(eventsOf(t, second, watch.Wait()), "ended"))
			})
		})
	}
}

// One delivery finds a file in its way, and Bob is then revoked in the other.
func TestTheErrorOfAWatchIsOfOneClass(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		d := newDesk(t)
		bob := ct.Client(t, d.bob)
		blocked := d.send(2, "--to", "bob")
		time.Sleep(time.Second)
		other := d.send(3<<20, "--to", "bob")
		ct.Check(t, os.Mkdir(d.path("in"), 0o700))
		d.touch("in/" + time.Now().UTC().Format(time.DateOnly) + "_" + blocked[:12])
		err := bob.Watch(t.Context(), baton.WatchOptions{From: []string{"alice"}, Out: d.path("in"), Once: true, Seen: func(e baton.Event) {
			if e.Kind == baton.EventFailed {
				if run := d.alice.Run(t.Context(), "revoke", other, "--to", "bob"); run.Code != 0 {
					t.Error(run.Err())
				}
			}
		}})
		classes := []error{baton.ErrUsage, baton.ErrNotFound, baton.ErrIntegrity, baton.ErrLocal, baton.ErrLater}
		if classes = slices.DeleteFunc(classes, func(class error) bool { return !errors.Is(err, class) }); len(classes) != 1 {
			t.Errorf("the error %q is of the classes %q", err, classes)
		}

		ctx, stop := baton.Observe(t.Context(), baton.Observer{Timeout: 3 * time.Second})
		defer stop()
		if err := bob.Watch(ctx, baton.WatchOptions{From: []string{"carol"}, Out: d.path("other")}); !errors.Is(err, baton.ErrLater) {
			t.Errorf("after its observer's timeout a watch returns %v", err)
		}
	})
}

// One home has two watches of the same sender, each with a folder and a function of its own.
func TestAnotherFunctionDoesNotTakeAWatchsEvents(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		d, archived, isUp := newDesk(t), new(listener), false
		archive := func(ctx context.Context, e baton.Event) error {
			if !isUp {
				return errors.New("the catalogue is down")
			}
			return archived.hear(ctx, e)
		}
		preview := func(context.Context, baton.Event) error { return nil }
		watch := func(out string, hook func(context.Context, baton.Event) error) error {
			return ct.Client(t, d.bob).Watch(t.Context(), baton.WatchOptions{
				From: []string{"alice"}, Out: d.path(out), Once: true, Timeout: 20 * time.Second, Hooks: baton.Hooks{Func: hook},
			})
		}
		ct.Check(t, watch("preview", preview))
		d.send(2, "--to", "bob")
		if err := watch("archive", archive); err == nil || !strings.Contains(err.Error(), "not every event") {
			t.Fatalf("with its hook down the watch returns %v", err)
		}
		isUp = true
		ct.Check(t, errors.Join(watch("preview", preview), watch("archive", archive)))
		ct.Check(t, has(archived.heard(), baton.EventReceived))
	})
}

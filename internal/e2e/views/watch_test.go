package views

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"baton"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/system/wait"
)

// twin returns user's key in a second home.
func twin(t *testing.T, user *cluster.User) *cluster.User {
	other := &cluster.User{Binary: user.Binary, Home: filepath.Join(t.TempDir(), "home")}
	ct.Check(t, os.CopyFS(other.Home, os.DirFS(user.Home)))
	return other
}

// kinds returns the events that a watch has printed.
func kinds(t *testing.T, watched cluster.Result) string {
	watched.Code = 0
	var all []string
	for _, e := range ct.Must(cluster.Lines[struct{ Event string }](watched))(t) {
		all = append(all, e.Event)
	}
	return strings.Join(all, " ")
}

func TestAWatchAccountsForEveryDelivery(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3, Records: 4, TimeScale: 60, Users: []string{"alice", "bob"}})
	alice := c.User("alice")
	send := func(t *testing.T, flags ...string) string {
		return run(t, alice, append([]string{"send", file(t, "reel", t.Name()), "--to", "bob"}, flags...)...).Delivery
	}
	// inService returns a watch that has looked once, and has nothing to say of what had ended by then.
	inService := func(t *testing.T) (once func(flags ...string) cluster.Result) {
		args := []string{"watch", "--from", "alice", "--out", t.TempDir(), "--once"}
		once = func(flags ...string) cluster.Result {
			return c.User("bob").JSON(t.Context(), append(args, flags...)...)
		}
		first := once()
		ct.Check(t, errors.Join(first.Err(), ct.Want("the events of the past", first.Stdout, "")))
		return once
	}
	awaitRelease := func(t *testing.T, id string) {
		ct.Eventually(t, stepTimeout, func() error { return ct.Want("released", ct.Must(alice.Status(t.Context(), id))(t).Released, true) })
	}

	t.Run("that expired while it was down", func(t *testing.T) {
		once := inService(t)
		awaitRelease(t, send(t, "--expires", "1s"))
		missed := once()
		ct.Fails(t, missed, 3, "expired")
		ct.Check(t, errors.Join(ct.Want("the events", kinds(t, missed), "ended"), once().Err()))
	})
	t.Run("that its key has received elsewhere", func(t *testing.T) {
		once, laptop := inService(t), twin(t, c.User("bob"))
		run(t, laptop, "receive", send(t), "--out", t.TempDir())
		ct.Check(t, ct.Want("the events", kinds(t, once()), "arrived received"))
		id := send(t, "--keep", "0")
		run(t, laptop, "receive", id, "--out", t.TempDir())
		awaitRelease(t, id)
		ct.Fails(t, once(), 3, "elsewhere")
	})
	t.Run("from which it is revoked and named again", func(t *testing.T) {
		once, id := inService(t), send(t)
		run(t, alice, "revoke", id, "--to", "bob")
		ct.Check(t, ct.Want("the events", kinds(t, once()), "ended"))
		run(t, alice, "add", id, "--to", "bob")
		ct.Check(t, ct.Want("the events", kinds(t, once()), "arrived received"))
	})
	t.Run("on which a command fails", func(t *testing.T) {
		once := inService(t)
		send(t)
		script := file(t, "hook.sh", "#!/bin/sh\n"+`[ "$BATON_EVENT" != received ]`)
		ct.Check(t, ct.Want("the events", kinds(t, once("--exec", script)), "arrived received hook_failed"))
	})
	t.Run("on which a function fails", func(t *testing.T) {
		client, out := ct.Must(baton.Open(c.User("bob").Home))(t), t.TempDir()
		defer client.Close()
		watch := func(answer error) (told string, _ error) {
			err := client.Watch(t.Context(), baton.WatchOptions{From: []string{"alice"}, Out: out, Once: true, Hooks: baton.Hooks{
				Func: func(_ context.Context, e baton.Event) error {
					if e.Kind != baton.EventReceived {
						return nil
					}
					told = e.Delivery.String()
					return answer
				},
			}})
			return told, err
		}
		id := send(t)
		_, err := watch(errors.New("the database is down"))
		ct.Check(t, errors.Join(ct.Want("a failure", err != nil, true), ct.Want("what the next run tells of", ct.Must(watch(nil))(t), id)))
	})
	t.Run("on which the function of another folder fails", func(t *testing.T) {
		client := ct.Must(baton.Open(c.User("bob").Home))(t)
		defer client.Close()
		watch := func(out string, answer error) (told []string, _ error) {
			err := client.Watch(t.Context(), baton.WatchOptions{From: []string{"alice"}, Out: out, Once: true, Hooks: baton.Hooks{
				Func: func(_ context.Context, e baton.Event) error { told = append(told, string(e.Kind)); return answer },
			}})
			return told, err
		}
		archive := t.TempDir()
		send(t)
		_, err := watch(archive, errors.New("the database is down"))
		ct.Check(t, ct.Want("a failure", err != nil, true))
		ct.Check(t, ct.Want("what another folder's hears", len(ct.Must(watch(t.TempDir(), nil))(t)), 0))
		ct.Check(t, ct.Want("what its own hears", strings.Join(ct.Must(watch(archive, nil))(t), " "), "arrived received"))
	})
	t.Run("that had arrived in its last folder", func(t *testing.T) {
		bob := c.User("bob")
		id := run(t, alice, "send", file(t, "reel", strings.Repeat("take", 1e6)), "--to", "bob").Delivery
		watching := bob.Start(t.Context(), "watch", "--from", "alice", "--out", t.TempDir(), "--limit", "20kB")
		ct.Eventually(t, stepTimeout, func() error {
			return ct.Want("the state", ct.Must(alice.Status(t.Context(), id))(t).Of(bob), "receiving")
		})
		watching.Kill()
		run(t, alice, "cancel", id)
		moved := bob.JSON(t.Context(), "watch", "--from", "alice", "--out", t.TempDir(), "--once")
		ct.Check(t, errors.Join(moved.Err(), ct.Want("the events", kinds(t, moved), "ended")))
		inService(t)
	})
	t.Run("and tells what keeps it from working", func(t *testing.T) {
		bob, out := c.User("bob"), t.TempDir()
		standby := twin(t, bob)
		script, told := hook(t)
		watching := bob.Start(t.Context(), "watch", "--from", "alice", "--out", out, "--every", "100ms", "--exec", script)
		defer watching.Kill()
		ct.Eventually(t, stepTimeout, func() error { return has("the watch", watching.Stderr(), "Watching") })
		ct.Fails(t, standby.Run(t.Context(), "watch", "--from", "alice", "--out", out, "--once"), 1, "watched already")

		run(t, bob, "contact", "remove", "alice")
		ct.Eventually(t, stepTimeout, func() error { return ct.Want("the events", told(), "blocked") })
		run(t, bob, "contact", "add", "alice", alice.ID)
		ct.Eventually(t, stepTimeout, func() error { return ct.Want("the events", told(), "blocked unblocked") })
	})
}

func TestEachFunctionThatWaitsHearsAll(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3, Records: 1})
	id := run(t, c.User("alice"), "send", file(t, "reel", "take one"), "--to", "bob").Delivery
	run(t, c.User("bob"), "receive", id, "--out", t.TempDir())
	client := ct.Must(baton.Open(c.User("alice").Home))(t)
	defer client.Close()
	var billed, shown int
	bill := func(context.Context, baton.Event) error { billed++; return nil }
	show := func(context.Context, baton.Event) error { shown++; return nil }
	for _, hook := range []func(context.Context, baton.Event) error{bill, show, bill} {
		ct.Must(client.Wait(t.Context(), id, baton.WaitOptions{Hooks: baton.Hooks{Func: hook}}))(t)
	}
	ct.Check(t, errors.Join(ct.Want("the first one's events", billed, 4), ct.Want("the second one's", shown, 4)))
}

func TestEachProgramThatWaitsHearsAll(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3, Records: 1})
	id := run(t, c.User("alice"), "send", file(t, "reel", "take one"), "--to", "bob").Delivery
	run(t, c.User("bob"), "receive", id, "--out", t.TempDir())
	for range 2 {
		script, told := hook(t)
		for _, typed := range []string{"./" + filepath.Base(script), script} {
			there := *c.User("alice")
			there.Dir = filepath.Dir(script)
			ct.Check(t, there.Run(t.Context(), "status", id, "--wait", "--exec", typed).Err())
			ct.Check(t, ct.Want("the events", told(), "handed_off collected signed delivered"))
		}
	}
}

func TestOnceFailsIfItsEventsCannotBePrinted(t *testing.T) {
	t.Parallel()
	if _, err := os.Stat("/dev/full"); err != nil {
		t.Skip(err)
	}
	c := ct.Start(t, cluster.Options{Relays: 3, Records: 1})
	run(t, c.User("alice"), "send", file(t, "reel", "take one"), "--to", "bob")
	bob := *c.User("bob")
	bob.Prefix = []string{"sh", "-c", `exec "$0" "$@" >/dev/full`}
	ct.Fails(t, bob.Run(t.Context(), "watch", "--from", "alice", "--out", t.TempDir(), "--once"), 1, "not every event is printed")
}

func TestAnObserversTimeoutSparesAWatchsHookAtWork(t *testing.T) {
	t.Parallel()
	const timeout = 15 * time.Second
	c := ct.Start(t, cluster.Options{Relays: 3, Records: 1})
	run(t, c.User("alice"), "send", file(t, "reel", "take one"), "--to", "bob")
	client := ct.Must(baton.Open(c.User("bob").Home))(t)
	defer client.Close()
	ctx, stop := baton.Observe(t.Context(), baton.Observer{Timeout: timeout})
	defer stop()
	ct.Check(t, client.Watch(ctx, baton.WatchOptions{From: []string{"alice"}, Out: t.TempDir(), Once: true, Hooks: baton.Hooks{
		Func: func(ctx context.Context, e baton.Event) error {
			if e.Kind != baton.EventReceived {
				return nil
			}
			return wait.Sleep(ctx, timeout+2*time.Second)
		},
	}}))
}

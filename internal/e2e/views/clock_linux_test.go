package views

import (
	"errors"
	"strings"
	"testing"
	"time"

	"baton"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/rig/chaos"
)

func TestNoUsersClockDecidesWhatIsShown(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3, Records: 4})
	ctx := t.Context()
	program := ct.Must(chaos.BuildWithClock(ctx, t.TempDir()))(t)
	offBy := func(name string, offset time.Duration) *cluster.User {
		clock := ct.Must(chaos.NewClock(file(t, "clock", "")))(t)
		ct.Check(t, clock.Set(offset))
		user := *c.User(name)
		user.Binary, user.Env = program, []string{clock.Variable()}
		return &user
	}
	status := func(user *cluster.User, id string) baton.Status {
		return ct.Must(cluster.Last[baton.Status](user.JSON(ctx, "status", id)))(t)
	}
	alice, bob := c.User("alice"), c.User("bob")

	path, _ := ct.Package(t, 0, 5e6, 1)
	first := run(t, alice, "send", path, "--to", "bob").Delivery
	download := offBy("bob", -time.Hour).Start(ctx, "receive", first, "--out", t.TempDir(), "--limit", "500kB")
	ct.Eventually(t, stepTimeout, func() error { return ct.Want("progress", status(alice, first).Recipients[0].Percent > 0, true) })
	download.Kill()
	ct.Check(t, errors.Join(
		ct.Want("stalled, with a slow recipient", status(alice, first).Recipients[0].Stalled, false),
		ct.Want("stalled, to a sender who is ahead", status(offBy("alice", time.Hour), first).Recipients[0].Stalled, false)))

	time.Sleep(time.Until(status(alice, first).HandedOff)) // handoffs are dated in whole seconds
	second := status(alice, run(t, offBy("alice", -400*24*time.Hour), "send", file(t, "reel", "take two"), "--to", "bob").Delivery)
	ct.Check(t, ct.Want("the last in the inbox", run(t, bob, "inbox").Delivery, second.Delivery.String()))
	watched := bob.Run(ctx, "watch", "--from", "alice", "--out", t.TempDir(), "--once")
	folder := second.HandedOff.Format(time.DateOnly) + "_" + second.Delivery.Short()
	ct.Check(t, errors.Join(watched.Err(), ct.Want("a folder "+folder, strings.Contains(watched.Stdout, folder), true)))
}

package views

import (
	"errors"
	"strings"
	"testing"
	"time"

	"baton"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/signed"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/rig/chaos"
	"baton/internal/role/authority"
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

func TestAWrongClockDatesNothingThatOthersJudge(t *testing.T) {
	t.Parallel()
	c, ctx := ct.Start(t, cluster.Options{Relays: 3, Records: 1, Users: []string{"alice", "bob", "dora"}}), t.Context()
	program := ct.Must(chaos.BuildWithClock(ctx, t.TempDir()))(t)
	const day = 24 * time.Hour
	offBy := func(user cluster.User, offset time.Duration) *cluster.User {
		clock := ct.Must(chaos.NewClock(file(t, "clock", "")))(t)
		ct.Check(t, clock.Set(offset))
		user.Binary, user.Env = program, []string{clock.Variable()}
		return &user
	}
	alice, fast := c.User("alice"), offBy(*c.User("alice"), day)
	ct.Check(t, alice.Run(ctx, "deputy", "add", "dora").Err())
	first := run(t, fast, "send", file(t, "reel", "take one"), "--to", "bob").Delivery
	second := run(t, fast, "send", file(t, "reel", "take two"), "--replaces", first).Delivery
	for _, id := range []string{first, second} {
		for _, e := range ct.Must(cluster.Lines[baton.LogEntry](alice.JSON(ctx, "log", id)))(t) {
			if time.Until(e.Time) > day/2 && (e.Kind != baton.EventOffered || id == second) {
				t.Errorf("%s is dated %s", e.Kind, e.Time)
			}
		}
	}
	if said := fast.JSON(ctx, "log", "--since", "12h").Stdout; !strings.Contains(said, "handed_off") {
		t.Errorf("the last hours lack the handoff: %s", said)
	}
	slow := offBy(*c.User("alice"), -day)
	third := run(t, slow, "send", file(t, "reel", "take three"), "--to", "bob").Delivery
	if said := slow.JSON(ctx, "log", third, "--since", "12h").Stdout; !strings.Contains(said, `"offered"`) {
		t.Errorf("the last hours lack the offer: %s", said)
	}
	invite := offBy(*c.Operator(), -day).JSON(ctx, "network", "invite", "--dir", c.Dir, "--user", "ann", "--expires", "12h")
	if lapses := ct.Must(cluster.Last[struct{ Expires time.Time }](invite))(t).Expires; time.Until(lapses).Round(time.Hour) != day/2 {
		t.Errorf("the invite lapses at %s", lapses)
	}
	card := identity.NewKey().ID().String() + "@" + c.Relays()[0].Addr
	ct.Check(t, offBy(*c.Operator(), day).Run(ctx, "network", "gateways", "--dir", c.Dir, "--add", card).Err())
	n := ct.Must(authority.Open(c.Dir))(t).Network
	if serial := time.UnixMilli(ct.Must(signed.Open[network.GatewayList](*n.SignedGateways(), n.ID))(t).Serial); time.Until(serial) > day/2 {
		t.Errorf("the list of gateways outranks all others until %s", serial)
	}
}

func TestAClockThatIsSetDuringAnUploadMisdatesNothing(t *testing.T) {
	t.Parallel()
	c, ctx := ct.Start(t, cluster.Options{Relays: 3, Records: 1}), t.Context()
	alice, clock := *c.User("alice"), ct.Must(chaos.NewClock(file(t, "clock", "")))(t)
	alice.Binary, alice.Env = ct.Must(chaos.BuildWithClock(ctx, t.TempDir()))(t), []string{clock.Variable()}
	first := run(t, &alice, "send", file(t, "reel", "take one"), "--to", "bob").Delivery
	ct.Check(t, clock.Set(-24*time.Hour))
	upload := alice.Start(ctx, "send", file(t, "reel", strings.Repeat("take two", 1e5)), "--replaces", first, "--limit", "2Mbit")
	ct.Eventually(t, stepTimeout, func() error {
		return ct.Want("the versions that name bob", strings.Count(alice.JSON(ctx, "log").Stdout, `"event":"added"`), 2)
	})
	ct.Check(t, errors.Join(clock.Set(0), upload.Wait().Err()))
	for _, e := range ct.Must(cluster.Lines[baton.LogEntry](alice.JSON(ctx, "log", first)))(t) {
		if time.Until(e.Time).Abs() > time.Hour {
			t.Errorf("%s is dated %s", e.Kind, e.Time)
		}
	}
}

// Two record nodes answer before Bob's clock is put right, and the third after it.
func TestAClockThatIsSetWhileTheRosterIsReadMisdatesNothing(t *testing.T) {
	t.Parallel()
	c, ctx := ct.Start(t, cluster.Options{Relays: 3, Records: 4}), t.Context()
	alice, bob, clock := c.User("alice"), *c.User("bob"), ct.Must(chaos.NewClock(file(t, "clock", "")))(t)
	bob.Binary, bob.Env = ct.Must(chaos.BuildWithClock(ctx, t.TempDir()))(t), []string{clock.Variable()}
	id, nodes := run(t, alice, "send", file(t, "reel", "take one"), "--to", "bob").Delivery, c.Records()
	ct.Check(t, errors.Join(nodes[0].Kill(), nodes[1].Pause(), clock.Set(-24*time.Hour)))
	download := bob.Start(ctx, "receive", id, "--out", t.TempDir())
	time.Sleep(time.Second)
	ct.Check(t, errors.Join(clock.Set(0), nodes[1].Resume(), download.Wait().Err()))
	log := ct.Must(cluster.Lines[baton.LogEntry](alice.JSON(ctx, "log", id)))(t)
	for _, e := range log {
		if time.Until(e.Time).Abs() > time.Hour {
			t.Errorf("%s is dated %s", e.Kind, e.Time)
		}
	}
	ct.Check(t, ct.Want("the last line", log[len(log)-1].Kind, baton.EventSigned))
}

package repair

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"baton/internal/core/geometry"
	"baton/internal/core/identity"
	"baton/internal/home"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/long"
	"baton/internal/lab/lies/front"
	"baton/internal/role/sender"
	"baton/internal/system/progress"
)

// inALargeShape cuts a small package into stripes as wide as those of a terabyte on the same network.
func inALargeShape(volunteers int) func(listingBytes, contentBytes int64) (geometry.Geometry, error) {
	return func(listingBytes, contentBytes int64) (geometry.Geometry, error) {
		g, err := geometry.PlanAmong(volunteers, listingBytes, 1e12)
		g.ContentBytes, g.PieceBytes, g.StripeRows = contentBytes, 16<<10, 2
		return g, err
	}
}

// One delivery waits, one is being downloaded, and one is being uploaded.
func TestAThirdOfAHundredRelaysVanishAndEveryRecipientSigns(t *testing.T) {
	long.Only(t)
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		const relays, vanish = 102, 34
		c := ct.Start(t, cluster.Options{Relays: relays, Users: []string{"alice", "bob", "carol", "dave"}})
		alice, bob, carol, dave := c.User("alice"), c.User("bob"), c.User("carol"), c.User("dave")
		idOf := func(u *cluster.User) identity.ID { return ct.Must(home.Open(u.Home))(t).ID() }

		largePath, large := ct.Package(t, 3, 5e6, 1)
		o := sender.Options{
			Home: ct.Must(home.Open(alice.Home))(t), To: []identity.ID{idOf(bob), idOf(carol)}, Path: largePath, Copies: 3,
			Progress: progress.New(func(string) {}), Plan: inALargeShape(relays),
		}
		o.Client = front.NewClient(o.Home.Key)
		largeID := ct.Must(sender.Send(alice.Context(t.Context()), o))(t).Delivery.String()
		o.Client.Close()
		smallPath, small := ct.Package(t, 3, 2e6, 2)
		smallID := ct.Must(alice.Send(t.Context(), smallPath, "dave"))(t).Delivery
		latePath, late := ct.Package(t, 3, 2e6, 3)
		time.Sleep(6 * time.Minute) // until the record nodes have counted the relays

		var lateSend cluster.Transfer
		var lateErr, bobsErr error
		var moving sync.WaitGroup
		defer moving.Wait()
		moving.Go(func() { _, bobsErr = bob.Receive(t.Context(), largeID, t.TempDir(), "--limit", "100kB") })
		moving.Go(func() { lateSend, lateErr = dave.Send(t.Context(), latePath, "carol", "--limit", "50kB") })
		time.Sleep(20 * time.Second) // both need twice as long
		all := c.Relays()
		for _, i := range rand.New(rand.NewPCG(1, 1)).Perm(relays)[:vanish] {
			all[i].Host.CutOff()
			ct.Check(t, all[i].Kill())
		}

		ct.Receive(t, carol, largeID, large)
		ct.Receive(t, dave, smallID, small)
		moving.Wait()
		ct.Check(t, bobsErr)
		ct.Check(t, lateErr)
		ct.Receive(t, carol, lateSend.Delivery, late)
		for id, from := range map[string]*cluster.User{largeID: alice, smallID: alice, lateSend.Delivery: dave} {
			ct.Check(t, ct.Want("the state", ct.Must(from.Status(t.Context(), id))(t).State, "delivered"))
		}
		ct.Eventually(t, 10*time.Minute, func() error {
			said := c.Operator().Run(t.Context(), "network", "status", "--dir", c.Dir).Stdout
			if !strings.Contains(said, fmt.Sprintf("%d of %d relays left within an hour", vanish, relays)) {
				return fmt.Errorf("the operator is told:\n%s", said)
			}
			return nil
		})
	})
}

func TestOnlyTheOperatorIsToldWhichDeliveriesAreInDanger(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		c := ct.Start(t, cluster.Options{Relays: 3})
		path, _ := ct.Package(t, 0, 1e5, 1)
		id := ct.Must(c.User("alice").Send(t.Context(), path, "bob"))(t).Delivery
		for _, relay := range c.Relays()[:2] {
			ct.Check(t, relay.Kill())
		}
		time.Sleep(10 * time.Minute)
		told := c.Operator().Run(t.Context(), "network", "status", "--dir", c.Dir).Stdout
		sender := ct.Must(home.Open(c.User("alice").Home))(t).ID().Short()
		for _, want := range []string{"IN DANGER", id[:12], sender, "endangered\n", "more than the relays can safely keep repaired"} {
			if !strings.Contains(told, want) {
				t.Errorf("the operator is not told %q:\n%s", want, told)
			}
		}
		if told := c.User("bob").Run(t.Context(), "network", "status").Stdout; strings.Contains(told, id[:12]) || !strings.Contains(told, "Sends     in three copies wait") {
			t.Errorf("a member is told:\n%s", told)
		}
	})
}

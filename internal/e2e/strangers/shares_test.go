package strangers

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/network"
	"baton/internal/core/wire"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/lies/front"
	"baton/internal/lab/lies/liar"
)

// unsignedLots returns the lots that the running relays have reserved.
func unsignedLots(t *testing.T, c *cluster.Cluster) (lots int) {
	for _, relay := range cluster.Live(c.Relays()) {
		lots += ct.Must(cluster.Last[wire.RelayStatus](c.Operator().JSON(t.Context(), "relay", "status", "--dir", relay.Dir)))(t).Filling
	}
	return lots
}

// everySecond repeats do until the test ends.
func everySecond(t *testing.T, do func(context.Context)) {
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(time.Second) {
			do(t.Context())
		}
	})
}

func TestASquatterKeepsOutNeitherRepairNorOtherSenders(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 5, TimeScale: 60})
	alice, bob := c.User("alice"), c.User("bob")
	source, want := ct.Package(t, 0, 20e6, 1)
	sent := ct.Must(alice.Send(t.Context(), source, "bob"))(t)

	// Its 4,480 lots are more than a relay fills at once.
	eve := ct.Must(liar.NewSquatter(t.Context(), actor(t, invited(t, c, "eve")), 64, 33e6, 3))(t)
	if reserved := ct.Must(eve.Squat(t.Context()))(t); reserved < 5*3000 {
		t.Fatalf("alone on the relays, a sender could reserve only %d lots", reserved)
	}
	everySecond(t, func(ctx context.Context) { _, _ = eve.Squat(ctx) })

	ct.Check(t, c.Fullest(1)[0].Kill())
	ct.Eventually(t, time.Minute, func() error {
		custody, _ := alice.Custody(t.Context(), sent.Delivery)
		return ct.Want("the fewest copies", min(custody.MinCopies, 3), 3)
	})
	ct.Receive(t, bob, sent.Delivery, want)
	source, want = ct.Package(t, 0, 20e6, 2)
	ct.Receive(t, bob, ct.Must(alice.Send(t.Context(), source, "bob", "--timeout", "30s"))(t).Delivery, want)
}

func TestReservationsAreBoundedByTheOfferAndLapseWithoutPieces(t *testing.T) {
	t.Parallel()
	const relays = 9
	c := ct.Start(t, cluster.Options{Relays: relays, TimeScale: 60})
	eve := ct.Must(liar.NewSquatter(t.Context(), actor(t, c.User("alice")), 1, 6e6, 1))(t)
	lots := eve.Offers[0].Geometry.Lots()
	if reserved := ct.Must(eve.Squat(t.Context()))(t); reserved < lots || reserved > 3*lots+relays {
		t.Errorf("%d copies were reserved for one copy of %d lots", reserved, lots)
	}
	everySecond(t, func(ctx context.Context) { _ = eve.Linger(ctx) })
	ct.Eventually(t, 2*time.Minute, func() error {
		time.Sleep(time.Second)
		return ct.Want("reserved lots", unsignedLots(t, c), 0)
	})
}

// The timers are real, so nothing that was spent comes back during the test.
func TestNeedlessOrdersCostOnlyTheirOrderer(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 6, Capacity: 4e9})
	alice := actor(t, c.User("alice"))
	source, _ := ct.Package(t, 0, 150e6, 1)
	sent := ct.Must(c.User("alice").Send(t.Context(), source, "bob"))(t)
	whole := ct.Must(alice.Records.Read(t.Context(), ct.Must(delivery.ParseID(sent.Delivery))(t)))(t).Admitted
	nag, keeper := ct.Must(front.AsRelay(c.Relays()[0].Dir))(t), ct.Must(front.AsRelay(c.Relays()[1].Dir))(t)
	defer nag.Close()
	defer keeper.Close()

	orders := 0
	ct.Eventually(t, 3*time.Minute, func() error {
		ct.Eventually(t, time.Minute, func() error { return ct.Want("mends", unsignedLots(t, c), 0) })
		taken := ct.Must(liar.Nag(t.Context(), nag, whole))(t)
		if orders += taken; taken > len(c.Relays()) {
			return fmt.Errorf("idle relays still take its orders, after %d", orders)
		}
		return nil
	})
	t.Logf("the relays took %d needless orders", orders)

	short := ct.Must(liar.NewSquatter(t.Context(), alice, 1, 1e9, 3))(t).Offers[0]
	order := front.Order{Grant: short.Grant, Lots: []int{0, 1}, Sources: []network.Peer{{ID: keeper.Key.ID()}}}
	for _, relay := range ct.Must(alice.Roster(t.Context()))(t).Relays() {
		if _, err := keeper.Order(t.Context(), relay.Peer(), order); err != nil {
			t.Errorf("another volunteer's order: %v", err)
		}
	}
}

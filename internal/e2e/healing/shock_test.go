package healing

import (
	"math/rand/v2"
	"testing"
	"time"

	"baton"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

// On real processes. Whatever the shape, relays vanish until half are gone and more lots than its parity have no copy.
func TestHalfOfAHundredRelaysVanishAndHealSavesTheDelivery(t *testing.T) {
	const relays, size = 100, 60e6
	c := ct.Start(t, cluster.Options{Relays: relays, TimeScale: 6, Users: everyone})
	alice, bob := c.User("alice"), c.User("bob")
	path, manifest := ct.Package(t, 12, size, 1)
	id := ct.Must(alice.Send(t.Context(), path, "bob"))(t).Delivery
	lots := ct.Must(alice.Custody(t.Context(), id))(t).Lots

	holders, vanishing := map[int][]*cluster.Node{}, map[*cluster.Node]bool{}
	for _, relay := range c.Relays() {
		for lot := range relay.SignedLots() {
			holders[lot] = append(holders[lot], relay)
		}
	}
	random := rand.New(rand.NewPCG(1, 1))
	for _, lot := range random.Perm(lots)[:lots/6+1] {
		for _, relay := range holders[lot] {
			vanishing[relay] = true
		}
	}
	for _, at := range random.Perm(relays) {
		if len(vanishing) < relays/2 {
			vanishing[c.Relays()[at]] = true
		}
	}
	for relay := range vanishing { // all at once, or repair would save some lots
		ct.Check(t, relay.Pause())
	}
	for relay := range vanishing {
		ct.Check(t, relay.Kill())
	}

	began := time.Now()
	healed := ct.Must(cluster.Last[baton.Healing](alice.JSON(t.Context(), "heal", id, path, "--timeout", "5m")))(t)
	t.Logf("%d relays vanished; after %v: %+v", len(vanishing), time.Since(began), healed)
	if healed.Lots == 0 || healed.Verdict == baton.Lost {
		t.Errorf("it says %+v", healed)
	}
	ct.Receive(t, bob, id, manifest)
}

package gateways

import (
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/memnet"
)

// Bob is downloading when the operator gives the gateway another region. Carol has not heard of that when she begins.
func TestAGatewayThatHasMovedCarriesNoRestrictedDelivery(t *testing.T) {
	ct.InFakeTime(t, func(t *testing.T) {
		o := newOffice(t, 0, memnet.Reject, cluster.Options{Relays: 6, Users: []string{"alice", "bob", "carol"}})
		_, card := o.newGateway()
		operate(t, o.Cluster, "network", "gateways", "--add", card, "--region", "europe")
		bob, carol := o.moveIn(o.User("bob")), o.moveIn(o.User("carol"))
		succeed(t, bob, "network", "update", o.NetworkFile)
		succeed(t, carol, "network", "update", o.NetworkFile)
		path, _ := ct.Package(t, 0, 5e6, 1)
		id := send(t, o.User("alice"), path, "--to", "bob,carol", "--regions", "europe,asia").Delivery

		running := bob.Start(t.Context(), "receive", id, "--out", t.TempDir(), "--limit", "20kB", "--timeout", "30s")
		time.Sleep(time.Minute)
		operate(t, o.Cluster, "network", "gateways", "--add", card, "--region", "americas")
		const why = "restricted to regions or volunteers that have none"
		ct.Fails(t, carol.Run(t.Context(), "receive", id, "--out", t.TempDir(), "--timeout", "30s"), 75, why)
		ct.Fails(t, running.Wait(), 75, why)
	})
}

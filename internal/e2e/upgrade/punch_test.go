package upgrade

import (
	"errors"
	"testing"

	"baton/internal/core/wire"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

// A punch has three parties. Whichever of them is a release that knows nothing of punches, the download works as before.
func TestPunchingBesideAReleaseInEachRole(t *testing.T) {
	t.Parallel()
	old, latest := buildRelease(t, format2Fixes), ct.Binary(t)
	c := ct.Start(t, cluster.Options{Binary: old, Relays: 6, OutboundOnly: 3, Records: 4, Users: []string{"alice", "bob"}, TimeScale: 30})
	middles, homes, bob := c.Relays()[:3], c.Relays()[3:], *c.User("bob")
	path, manifest := ct.Package(t, 0, 16e6, 1)
	sent := ct.Must(c.User("alice").Send(t.Context(), path, "bob", "--keep", "7d"))(t)
	says := func(relay *cluster.Node, want wire.PunchState) {
		ct.Eventually(t, stepTimeout, func() error {
			status, err := cluster.Last[wire.RelayStatus](c.Operator().JSON(t.Context(), "relay", "status", "--dir", relay.Dir))
			return errors.Join(err, ct.Want("its reach", status.Reach.Kind, wire.OutboundOnly), ct.Want("punching", status.Reach.Punching.State, want))
		})
	}
	receive := func(program string) { // slowly enough for punches to be worth a try
		bob.Binary = program
		ct.Receive(t, &bob, sent.Delivery, manifest, "--limit", "4MB")
	}
	c.Install(latest)
	ct.Check(t, c.Upgrade(t.Context(), c.Records()...))

	ct.Check(t, c.Upgrade(t.Context(), homes[:2]...))
	says(homes[0], wire.PunchUnknown)
	receive(old)
	receive(latest)

	ct.Check(t, c.Upgrade(t.Context(), middles...))
	says(homes[0], wire.PunchUntried)
	says(homes[2], "")
	receive(latest)
}

package upgrade

import (
	"errors"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

// The release reads past the lots that a relay names as its excess.
func TestALoweredRelayKeepsItsExcessUntilTheOthersAreUpgraded(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Binary: buildRelease(t, format2Versions), Relays: 4, Records: 1, TimeScale: 60})
	lowered, bob := c.Relays()[0], *c.User("bob")
	path, manifest := ct.Package(t, 0, 8e6, 1)
	sent := ct.Must(c.User("alice").Send(t.Context(), path, "bob", "--keep", "7d"))(t)
	held := len(lowered.SignedLots())
	c.Install(ct.Binary(t))
	ct.Check(t, c.Upgrade(t.Context(), c.Records()...))
	ct.Check(t, lowered.Kill())
	ct.Check(t, c.Operator().Run(t.Context(), "relay", "set", "--dir", lowered.Dir, "--capacity", "2MB").Err())
	ct.Check(t, c.Upgrade(t.Context(), lowered))
	time.Sleep(15 * time.Second) // it names its excess after ten scaled minutes
	ct.Eventually(t, stepTimeout, func() error {
		custody, err := cluster.Last[struct{ Verdict string }](bob.JSON(t.Context(), "custody", sent.Delivery))
		return errors.Join(err, ct.Want("the release's verdict", custody.Verdict, "safe"))
	})
	ct.Receive(t, &bob, sent.Delivery, manifest)

	ct.Check(t, c.Upgrade(t.Context(), c.Relays()...))
	ct.Eventually(t, 5*time.Minute, func() error {
		return ct.Want("whether it has handed lots on", len(lowered.SignedLots()) < held/2, true)
	})
	ct.Receive(t, &bob, sent.Delivery, manifest)
}

package clustertest

import (
	"os"
	"testing"

	"baton/internal/lab/cluster"
)

// RestartWithoutLots starts killed relays without their lots, so that they answer that they have none. The result
// restarts them with those lots.
func RestartWithoutLots(t testing.TB, c *cluster.Cluster, relays ...*cluster.Node) (restore func()) {
	t.Helper()
	lots := map[string][]byte{}
	for _, relay := range relays {
		for _, path := range relay.SignedLots() {
			lots[path] = Must(os.ReadFile(path))(t)
			Check(t, os.Remove(path))
		}
		Check(t, c.Operator().Run(t.Context(), "relay", "restore", "--dir", relay.Dir).Err())
	}
	restart := func() {
		for _, relay := range relays {
			Check(t, relay.Restart(t.Context()))
		}
	}
	restart()
	return func() {
		for _, relay := range relays {
			Check(t, relay.Kill())
		}
		for path, data := range lots {
			Check(t, os.WriteFile(path, data, 0o600))
		}
		restart()
	}
}

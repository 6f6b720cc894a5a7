package operating

import (
	"os"
	"regexp"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

// Two of the three open ports leave. The keepers count no endangered lot, so the alert must go by the record nodes' verdict.
func TestAnAlertHoldsWhileOneOpenPortCarriesADelivery(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 12, OutboundOnly: 9, TimeScale: 20})
	await := watchMetrics(t, c.Records()[0])
	path, _ := ct.Package(t, 0, 1e5, 1)
	ct.Must(c.User("alice").Send(t.Context(), path, "bob"))(t)
	for _, relay := range c.Relays()[:2] {
		ct.Check(t, relay.Kill())
	}
	await("/metrics", "baton_roster_endangered_deliveries 1")
	alerts := ct.Must(os.ReadFile("../../../packaging/alerts.yml"))(t)
	ct.Check(t, ct.Want("whether an alert reads it", regexp.MustCompile(`expr:.*baton_roster_endangered_deliveries`).Match(alerts), true))
}

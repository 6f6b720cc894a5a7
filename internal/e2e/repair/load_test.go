package repair

import (
	"slices"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

func copiesOn(relays []*cluster.Node) map[int]int {
	copies := map[int]int{}
	for _, relay := range relays {
		for lot := range relay.SignedLots() {
			copies[lot]++
		}
	}
	return copies
}

// BenchmarkRepairAmongSlowRelays takes ten minutes, at the default timers. Keepers go by the
// declared uplinks, so only a refusal tells them that a third of the relays download slowly.
func BenchmarkRepairAmongSlowRelays(b *testing.B) {
	c := ct.Start(b, cluster.Options{Relays: 24})
	path, _ := ct.Package(b, 0, 600e6, 1)
	ct.Must(c.User("alice").Send(b.Context(), path, "bob"))(b)
	restartWith(b, c, c.Relays()[:6], "--download-limit", "500kbit")
	short := func() (missing int) {
		copies := copiesOn(cluster.Live(c.Relays()))
		for lot := range copiesOn(c.Relays()) {
			missing += max(0, 3-copies[lot])
		}
		return missing
	}
	for _, relay := range c.Relays()[18:] {
		ct.Check(b, relay.Kill())
	}
	var seconds []float64
	start, missing := time.Now(), short()
	for ; len(seconds) < missing; time.Sleep(time.Second) {
		seconds = append(seconds, slices.Repeat([]float64{time.Since(start).Seconds()}, max(0, missing-short()-len(seconds)))...)
	}
	b.ReportMetric(float64(missing), "copies")
	b.ReportMetric(seconds[missing/2], "median-s")
	b.ReportMetric(seconds[missing*9/10], "p90-s")
	b.ReportMetric(seconds[missing-1], "last-s")
}

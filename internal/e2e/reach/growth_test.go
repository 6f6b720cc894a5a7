package reach

import (
	"slices"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

func TestTheFirstReachableRelaysAreRelievedAsTheNetworkGrows(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		s := &scene{t: t, Cluster: ct.Start(t, cluster.Options{Relays: 4, OutboundOnly: 1})}
		first, home := s.with(false), s.with(true)[0]
		s.awaitMiddles(home, 3)
		s.add(28)
		time.Sleep(time.Minute)
		middles := s.middles(home)
		if len(middles) != 3 || slices.ContainsFunc(middles, func(n *cluster.Node) bool { return slices.Contains(first, n) }) {
			t.Errorf("it has %d middle relays, and not three new ones", len(middles))
		}
	})
}

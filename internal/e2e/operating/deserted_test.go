package operating

import (
	"strings"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
)

func TestANetworkWithNoRelayLeftStaysUnhealthyOnceItsDeliveriesAreLost(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
		c.Send("film", 1000, "--to bob")
		c.Shut(c.Relays()...)
		time.Sleep(30 * time.Minute)
		c.Await("the delivery counts as lost", time.Hour, func() bool {
			return strings.Contains(c.Try("operator network status --dir $net").Stdout, "\nLost ")
		})
		ct.Fails(c, c.Try("operator network status --dir $net"), 75, "no relay is up")
	})
}

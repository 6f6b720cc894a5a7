package volunteer

import (
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
)

// This pins a known limit, which journal/bugs/lowered-capacity.md explains. A better relay would hand lots on.
func TestARelayKeepsItsLotsAboveALoweredCapacityAndSetSaysSo(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 6, Records: 1}, func(c console.Console) {
		id, relay := c.Send("film", 20e6, "--to bob"), c.Fullest(1)[0]
		held := c.Relay(relay.Name)
		c.Shut(relay)
		ct.Fails(c, c.Try("operator relay set --capacity 2MB --dir", relay.Dir), 0, "warning")
		c.Restart(relay)
		time.Sleep(time.Hour)
		if now := c.Relay(relay.Name); now.Lots != held.Lots || now.Used <= now.Capacity || now.Free != 0 {
			c.Errorf("it had %d lots, and now tells %+v", held.Lots, now)
		}
		c.Do("alice cancel", id)
		c.Await("it is within its capacity", time.Hour, func() bool { return c.Relay(relay.Name).Used <= 2e6 })
	})
}

package volunteer

import (
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
)

// An invite key may be a stranger's, who must not learn what the network's other members send.
func TestAnInviteKeyIsNotToldWhichDeliveriesAreInDanger(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
		allowGuild(c, "./guild", 1, "--count 20")
		path, _ := ct.Package(c, 0, 1e5, 1)
		id := ct.Must(c.User("alice").Send(c.Context(), path, "bob"))(c).Delivery
		for _, relay := range c.Relays()[:2] {
			ct.Check(c, relay.Kill())
		}
		time.Sleep(10 * time.Minute)
		for _, dir := range []string{"$net", c.Records()[0].Dir} {
			c.Says(c.Do("operator network status --dir", dir), id[:12])
		}
		told := c.Do("operator network status --dir ./guild")
		c.Says(told, "in three copies wait")
		c.Omits(told, id[:12])
	})
}

package repair

import (
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/memnet"
)

// Distance makes every answer slow, but is no reason to ask fewer holders at a time.
func TestAFarUserHearsManyHoldersWithinAQuerysTime(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		const relays = 80
		c := ct.Start(t, cluster.Options{Relays: relays, OutboundOnly: relays / 2})
		alice := c.User("alice")
		path, _ := ct.Package(t, 1, 70e6, 1)
		sent := ct.Must(alice.Send(t.Context(), path, "bob"))(t)
		alice.Host.SetLine(memnet.Line{Delay: 200 * time.Millisecond, Up: 25e6, Down: 25e6})
		began := time.Now()
		held := ct.Must(alice.Custody(t.Context(), sent.Delivery))(t)
		if took := time.Since(began); took > 15*time.Second || held.Verdict != "safe" || len(held.Holders) < relays*3/4 {
			t.Errorf("after %v it is %s, on %d holders", took, held.Verdict, len(held.Holders))
		}
	})
}

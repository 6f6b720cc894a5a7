package repair

import (
	"os"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/long"
)

// Among so many volunteers, keepers have one relay rebuild the lots together, though they don't all count there.
func TestLotsThatLoseAllCopiesTogetherGetThreeThatCount(t *testing.T) {
	long.Only(t)
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		o := newOrphanIn(t, cluster.Options{Relays: 20, Records: 1}, 2e6)
		time.Sleep(3 * time.Minute)
		o.kill(o.Relays()...)
		for _, relay := range o.Relays() {
			for lot, file := range relay.SignedLots() {
				if lot%6 == 0 {
					ct.Check(t, os.Remove(file))
				}
			}
			ct.Check(t, relay.Start())
		}
		o.awaitRepair("every copy of some lots is gone")
		ct.Check(t, o.short(true))
		ct.Eventually(t, repairLimit, o.credited)
		t.Logf("%d lots have %d copies", len(o.sound), o.files())
		ct.Receive(t, o.User("bob"), o.sent.Delivery, o.manifest)
	})
}

package repair

import (
	"os"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/long"
)

// rollThrough stops a relay every two minutes, calls whileAway, and starts it again after six.
// It returns once the record nodes have saved what they saw.
func rollThrough(t *testing.T, relays []*cluster.Node, whileAway func(*cluster.Node)) {
	const atOnce = 3
	for i := range len(relays) + atOnce {
		if i >= atOnce {
			ct.Check(t, relays[i-atOnce].Restart(t.Context()))
		}
		if i < len(relays) {
			ct.Check(t, relays[i].Kill())
			whileAway(relays[i])
		}
		time.Sleep(2 * time.Minute)
	}
	time.Sleep(12 * time.Minute)
}

func TestARollingUpdateLeavesAdmissionOpen(t *testing.T) {
	long.Only(t)
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		c := ct.Start(t, cluster.Options{Relays: 12, Records: 4})
		held, _ := ct.Package(t, 0, 3e6, 1)
		ct.Must(c.User("alice").Send(t.Context(), held, "bob"))(t)
		restartWith(t, c, c.Relays(), "--uplink", "1kB") // 24 MB each in 20 hours
		time.Sleep(time.Hour)
		rollThrough(t, c.Relays(), func(*cluster.Node) {})
		for _, node := range c.Records() {
			if life := savedLife(t, node); life < 15*time.Hour {
				t.Errorf("%s takes relays to stay for %v", node.Name, life)
			}
		}
		path, _ := ct.Package(t, 0, 10e6, 1) // with the first, nine tenths of the 62 MB that these relays keep while they are steady
		ct.Must(c.User("alice").Send(t.Context(), path, "bob", "--timeout", "2m"))(t)
	})
}

func TestRelaysThatReturnEmptyCountAsChurn(t *testing.T) {
	long.Only(t)
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		o := newOrphan(t, 12, 6e6)
		time.Sleep(10 * time.Minute)
		rollThrough(t, o.Relays(), func(relay *cluster.Node) {
			for _, file := range relay.SignedLots() {
				ct.Check(t, os.Remove(file))
			}
			ct.Check(t, o.Operator().Run(t.Context(), "relay", "restore", "--dir", relay.Dir).Err())
		})
		for _, node := range o.Records() {
			if life := savedLife(t, node); life > 2*time.Hour {
				t.Errorf("%s takes relays to stay for %v", node.Name, life)
			}
		}
	})
}

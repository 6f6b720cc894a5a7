package repair

import (
	"flag"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"baton"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

var custodyHours = flag.Int("hours", 6, "how long TestCustodyUnderChurn leaves its delivery to the network; a week is 168")

// Each hour one node is restarted, paused or cut off, and every third hour one of six relays
// leaves for good, which is 5.6% an hour. The users work through the public package.
func TestCustodyUnderChurn(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		c := ct.Start(t, cluster.Options{Relays: 6, Records: 4})
		alice, bob := c.User("alice"), c.User("bob")
		path, manifest := ct.Package(t, 12, 2e6, 1)
		sent := ct.Must(ct.Client(t, alice).Send(alice.Context(t.Context()), baton.SendOptions{
			Paths: []string{path}, To: baton.Who{People: []string{"bob"}}, Keep: new(time.Duration),
		}))(t)
		ct.Check(t, os.RemoveAll(path))
		alice.Host.CutOff()
		o := orphanOf(t, c)

		rng := rand.New(rand.NewPCG(1, 1))
		pick := func(nodes []*cluster.Node) *cluster.Node {
			live := cluster.Live(nodes)
			return live[rng.IntN(len(live))]
		}
		for hour := range *custodyHours {
			next := time.After(time.Hour)
			if hour%3 == 0 {
				leaving := pick(c.Relays())
				o.kill(leaving)
				ct.Check(t, os.RemoveAll(leaving.Dir))
				ct.Must(c.AddRelays(t.Context(), 1))(t)
			}
			disturb(t, pick(c.Nodes()), rng.IntN(3), time.Duration(1+rng.IntN(30))*time.Minute)
			<-next
			ct.Check(t, o.short(true))
		}

		got := ct.Must(ct.Client(t, bob).Receive(bob.Context(t.Context()), sent.Delivery.String(), baton.ReceiveOptions{Out: t.TempDir()}))(t)
		ct.Check(t, manifest.Check(got.Path))
		ct.Eventually(t, time.Hour, func() error { return ct.Want("the lots left after the receipt", o.files(), 0) })
		ct.Check(t, ct.Want("the nodes that ended by themselves", len(c.Crashed()), 0))
	})
}

// disturb takes node away for a while, in one of three ways.
func disturb(t *testing.T, node *cluster.Node, way int, away time.Duration) {
	switch way {
	case 0:
		ct.Check(t, node.Kill())
		time.Sleep(away)
		ct.Check(t, node.Restart(t.Context()))
	case 1:
		ct.Check(t, node.Pause())
		time.Sleep(away)
		ct.Check(t, node.Resume())
	default:
		node.Host.CutOff()
		time.Sleep(away)
		node.Host.Reconnect()
	}
}

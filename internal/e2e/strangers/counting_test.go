package strangers

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/lies/liar"
)

// repairLimit is two hours of the network's time.
const repairLimit = 2 * time.Minute

// holdersOn returns those of relays that live and have a file of each lot.
func holdersOn(relays []*cluster.Node) map[int][]*cluster.Node {
	holders := map[int][]*cluster.Node{}
	for _, n := range cluster.Live(relays) {
		for lot := range n.SignedLots() {
			holders[lot] = append(holders[lot], n)
		}
	}
	return holders
}

func awaitVerdict(t *testing.T, c *cluster.Cluster, delivery, want string) {
	t.Helper()
	ct.Eventually(t, repairLimit, func() error {
		held, err := c.User("bob").Custody(t.Context(), delivery)
		if err != nil {
			return err
		}
		return ct.Want("the verdict", held.Verdict, want)
	})
}

// Two relays say for ever that they are fetching every lot.
func TestRelaysThatFeignRepairDoNotStopIt(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 7, Records: 4, TimeScale: 60})
	path, manifest := ct.Package(t, 0, 20e6, 1)
	sent := ct.Must(c.User("alice").Send(t.Context(), path, "bob"))(t)
	relays := c.Relays()
	lots := len(holdersOn(relays))
	for _, n := range relays[:2] {
		ct.Check(t, n.Kill())
		ctx, stop := context.WithCancel(t.Context())
		done := make(chan struct{})
		go func() {
			defer close(done)
			if err := liar.Run(ctx, n.Dir, "feign"); ctx.Err() == nil {
				t.Errorf("%s stopped lying: %v", n.Name, err)
			}
		}()
		t.Cleanup(func() { stop(); <-done })
	}
	for _, n := range relays[2:4] {
		ct.Check(t, n.Kill())
		ct.Eventually(t, repairLimit, func() error {
			holders := holdersOn(relays[2:])
			for lot := range lots {
				copies := len(holders[lot])
				for _, liar := range relays[:2] {
					if liar.SignedLots()[lot] != "" {
						copies++
					}
				}
				if copies < 3 {
					return fmt.Errorf("lot %d has %d copies", lot, copies)
				}
			}
			return nil
		})
	}
	ct.Receive(t, c.User("bob"), sent.Delivery, manifest)
}

// Three volunteers take copies of eight lots, which nobody gave them, and the other holders lose theirs.
func TestCopiesThatRelaysTookDoNotReplaceThePlacedOnes(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 44, Records: 4, TimeScale: 60})
	path, manifest := ct.Package(t, 0, 12e6, 1)
	sent := ct.Must(c.User("alice").Send(t.Context(), path, "bob"))(t)
	takers, others := c.Relays()[:3], c.Relays()[3:]
	placed := holdersOn(c.Relays())
	const wanted = 8
	var taken []int
	for lot := 0; len(taken) < wanted; lot++ {
		if !slices.ContainsFunc(takers, func(n *cluster.Node) bool { return slices.Contains(placed[lot], n) }) {
			taken = append(taken, lot)
		}
	}
	for _, n := range takers {
		ct.Check(t, n.Kill())
		for _, lot := range taken { // any relay may fetch any piece; copying the file stands in for that
			from := placed[lot][0]
			file := from.SignedLots()[lot]
			to := filepath.Join(n.Dir, strings.TrimPrefix(file, from.Dir))
			ct.Check(t, os.WriteFile(to, ct.Must(os.ReadFile(file))(t), 0o600))
		}
		ct.Check(t, n.Restart(t.Context()))
	}
	awaitVerdict(t, c, sent.Delivery, "safe")
	for _, lot := range taken {
		for _, n := range holdersOn(others)[lot] {
			ct.Check(t, os.Remove(n.SignedLots()[lot]))
		}
	}
	// All three are among a lot's first 16 of 44 with chance 0.04, and then it is theirs.
	ct.Eventually(t, repairLimit, func() error {
		holders := holdersOn(others)
		if owned := slices.DeleteFunc(slices.Clone(taken), func(lot int) bool { return len(holders[lot]) > 0 }); len(owned) > 5 {
			return fmt.Errorf("only the three hold lots %v", owned)
		}
		return nil
	})
	for _, n := range takers {
		ct.Check(t, n.Kill())
	}
	ct.Receive(t, c.User("bob"), sent.Delivery, manifest)
}

package regions

import (
	"regexp"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
	"baton/internal/lab/kit/memnet"
)

// The only holder of a restricted delivery loses its open port. The other allowed relay can't be called back at first.
func TestNoPieceOfARestrictedDeliveryPassesAMiddleRelay(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 5}, func(c console.Console) {
		holder, taker := c.Relays()[0], c.Relays()[1]
		c.Shut(taker)
		time.Sleep(3 * time.Minute)
		c.Write("film", 1e5)
		sent := c.Do("alice send ./film --to-link North --copies 1 --volunteers", ct.Volunteers(c, 0, 1))
		link := regexp.MustCompile(`baton-link\S+`).FindString(sent)
		c.Set(holder, "--outbound-only")
		time.Sleep(2 * time.Minute)
		if run := c.Try("guest show --timeout 20s", link); run.Code != 75 {
			c.Errorf("the listing came through a middle relay: %s", run.Stdout+run.Stderr)
		}

		console.Firewall([]*cluster.Node{taker}, func(caller *memnet.Host) bool { return caller != holder.Host })
		c.Restart(taker)
		time.Sleep(10 * time.Minute)
		console.Equal(c, "the lots that came through a middle relay", len(console.Lots(taker)), 0)

		console.Firewall([]*cluster.Node{taker}, func(*memnet.Host) bool { return true })
		c.Await("the lots come by a callback", time.Hour, func() bool { return len(console.Lots(taker)) == len(console.Lots(holder)) })
		time.Sleep(time.Minute)
		c.Says(c.Do("guest show", link), "film")
	})
}

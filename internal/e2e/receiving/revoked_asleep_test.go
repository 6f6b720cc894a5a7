package receiving

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
)

func TestRelaysThatWereOffLearnOfARevocationWithoutAQuorum(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 4}, func(c console.Console) {
		id := c.Send("reel", 20e6, "--to bob")
		download := c.Start("bob receive --out ./in --limit 1500kB", id)
		time.Sleep(2 * time.Second)
		ct.Check(c, download.Signal(cluster.Pause))
		c.Shut(c.Relays()...)
		c.Do("alice revoke --to bob", id)
		c.Shut(c.Records()[:2]...)
		c.Restart(c.Relays()...)
		time.Sleep(15 * time.Second)
		ct.Check(c, download.Signal(cluster.Resume))
		c.Await("Bob is refused", 5*time.Minute, func() bool { return strings.Contains(download.Stderr(), "forbidden") })
		time.Sleep(45 * time.Second)
		console.Equal(c, "what Bob has", fmt.Sprint(c.Glob("in/reel")), "[]")
	})
}

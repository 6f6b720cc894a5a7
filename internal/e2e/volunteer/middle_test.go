package volunteer

import (
	"os"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
)

func TestAMiddleRelayPassesOnWhatItsMonthCanSpare(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 9, OutboundOnly: 6}, func(c console.Console) {
		id, middle := c.Send("film", 10e6, "--to bob"), c.Relays()[0]
		c.Shut(c.Relays()[:3]...)
		c.Set(middle, "--monthly-limit 2GB")
		downloads := 0
		for downloads < 26 && c.Try("bob receive --out ./in --timeout 2m", id).Code == 0 {
			downloads++
			ct.Check(c, os.RemoveAll(c.Path("in")))
		}
		now := c.Relay(middle.Name)
		if downloads < 2 || now.MonthBytes > 200e6 {
			c.Errorf("after %d downloads it tells %+v", downloads, now)
		}
	})
}

package volunteer

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
)

func TestOneRecipientCannotSpendARelaysMonth(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3, Users: []string{"alice", "bob", "carol"}}, func(c console.Console) {
		id, relay := c.Send("film", 10e6, "--to bob,carol"), c.Relays()[0]
		c.Shut(c.Relays()...)
		c.Set(relay, "--monthly-limit 200MB")
		again := func() cluster.Result {
			ct.Check(c, os.RemoveAll(c.Path("in")))
			return c.Try("bob receive --out ./in --timeout 15s", id)
		}
		downloads := 0
		for downloads < 26 && again().Code == 0 {
			downloads++
		}
		c.Shut(relay)
		c.Restart(relay)
		ct.Fails(c, again(), 75, "keeps the rest of its monthly limit for others")
		if now := c.Relay(relay.Name); downloads < 3 || now.Resting+now.Leaving != "" || now.MonthBytes > 100e6 {
			c.Errorf("after %d downloads it tells %+v", downloads, now)
		}
		c.Receives("carol", id, "film")
	})
}

func TestManyRecipientsCanSpendARelaysMonthButNoMore(t *testing.T) {
	var houses []string
	for i := range 26 {
		houses = append(houses, fmt.Sprint("house", i))
	}
	console.Play(t, cluster.Options{Relays: 3, Users: append([]string{"alice"}, houses...)}, func(c console.Console) {
		id := c.Send("film", 10e6, "--to "+strings.Join(houses, ","))
		c.Shut(c.Relays()...)
		c.Set(c.Relays()[0], "--monthly-limit 200MB")
		downloads := 0
		for downloads < len(houses) && c.Try(houses[downloads], "receive --out ./in --timeout 15s", id).Code == 0 {
			downloads++
			ct.Check(c, os.RemoveAll(c.Path("in")))
		}
		if now := c.Relay("relay-0"); downloads < 10 || now.Resting+now.Leaving == "" || now.MonthBytes > 200e6 {
			c.Errorf("after %d downloads it tells %+v", downloads, now)
		}
	})
}

package volunteer

import (
	"testing"
	"time"

	"baton/internal/lab/cluster"
	"baton/internal/lab/kit/console"
)

func TestARelayThatLeavesForItsHoursKeepsEnoughOfItsMonthToHandOn(t *testing.T) {
	early := []string{"a", "b", "c", "d", "e", "f"}
	console.Play(t, cluster.Options{Relays: 2, Records: 1, TimeScale: 10, Users: append([]string{"alice", "bob"}, early...)}, func(c console.Console) {
		holder, slow := c.Relays()[0], c.Relays()[1]
		c.Shut(slow)
		id := c.Send("film", 20e6, "--copies 1 --to bob,a,b,c,d,e,f")
		c.Shut(holder)
		c.Set(slow, "--download-limit 2Mbit")
		c.Set(holder, "--monthly-limit 100MB --upload-limit 40Mbit", console.Hours(-2*time.Hour, 9*time.Minute))
		c.Await("it hands its lots on", time.Minute, func() bool { return c.Relay(holder.Name).Leaving != "" })
		for _, user := range early {
			c.Try(user, "receive --timeout 5s --out ./"+user, id)
		}
		c.Await("it rests", 10*time.Minute, func() bool { return c.Relay(holder.Name).Resting != "" })
		c.Receives("bob", id, "film")
	})
}

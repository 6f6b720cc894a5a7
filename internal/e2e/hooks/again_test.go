package hooks

import (
	"os"
	"regexp"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
)

func TestEachRevocationOfATeamHasAnEvent(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3, Users: []string{"alice", "bob", "carol", "dave", "erin"}}, func(c console.Console) {
		const look = "alice watch --sent --once --json"
		id := c.Send("film", 1000, "--to-any Sound=bob,carol")
		for range 2 {
			c.Do(look)
			c.Do("alice revoke", id, "--to Sound")
			c.Says(c.Do(look), `"event":"revoked"`)
			c.Omits(c.Do(look), `"event":"revoked"`)
			c.Do("alice add", id, "--to-any Sound=dave,erin")
		}
	})
}

func TestASecondArrivalHasANewIDInAnotherFolderToo(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
		const watch = "bob watch --from alice --json --out"
		arrival := regexp.MustCompile(`"\w+\.arrived[^"]*"`)
		id := c.Send("film", 5e6, "--to bob")
		running := c.Start(watch, "./one --limit 100kB")
		c.Await("it downloads", 20*time.Second, func() bool { return len(c.Glob("one/*/.baton-*")) > 0 })
		ct.Check(c, running.Signal(os.Interrupt))
		first := arrival.FindString(c.Finish(running, time.Minute).Stdout)
		c.Do("alice revoke", id, "--to bob")
		c.Do(watch, "./one --once")
		c.Do("alice add", id, "--to bob")
		if second := arrival.FindString(c.Do(watch, "./two --once")); first == "" || second == "" || second == first {
			c.Errorf("the arrivals have the ids %s and %s", first, second)
		}
	})
}

func TestReceivedTellsOfACorrectionThatCameDuringTheDownload(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
		id := c.Send("film", 5e6, "--to bob")
		running := c.Start("bob watch --from alice --json --out ./in --once --limit 100kB")
		c.Await("it downloads", 20*time.Second, func() bool { return len(c.Glob("in/*/.baton-*")) > 0 })
		correction := c.Send("film", 1000, "--replaces "+id)
		c.Says(c.Finish(running, 5*time.Minute).Stdout, `"replaced_by":"`+correction)
	})
}

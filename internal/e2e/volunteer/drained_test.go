package volunteer

import (
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
)

func TestARerunOfADrainTellsOfItsEndUntilTheRelayRunsAgain(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 4}, func(c console.Console) {
		c.Send("film", 1000, "--to bob")
		relay := c.Relays()[0]
		c.Do("operator relay drain --dir", relay.Dir)
		time.Sleep(time.Minute)
		c.Says(c.Do("operator relay drain --dir", relay.Dir), "The drain ended")
		c.Shut(c.Relays()[1:]...)
		c.Restart(relay)
		time.Sleep(time.Minute)
		c.Shut(relay)
		ct.Fails(c, c.Try("operator relay drain --dir", relay.Dir), 1, "not running")
	})
}

package volunteer

import (
	"os"
	"path/filepath"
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
		note := filepath.Join(relay.Dir, "drained.json")
		ct.Check(c, os.Link(note, note+".kept"))
		ct.Check(c, os.Chtimes(note, time.Time{}, time.Unix(1, 0)))
		c.Shut(c.Relays()[1:]...)
		c.Restart(relay)
		time.Sleep(time.Minute)
		c.Shut(relay)
		ct.Fails(c, c.Try("operator relay drain --dir", relay.Dir), 1, "not running")

		c.Do("operator relay drain --cancel --dir", relay.Dir)
		c.Restart(relay)
		ct.Fails(c, c.Try("operator relay drain --timeout 10s --dir", relay.Dir), 75)
		c.Shut(relay)
		ct.Check(c, os.Rename(note+".kept", note)) // as an earlier release would have left it
		ct.Fails(c, c.Try("operator relay drain --dir", relay.Dir), 1, "not running")
	})
}

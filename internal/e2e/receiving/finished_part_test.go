package receiving

import (
	"testing"
	"time"

	"baton/internal/lab/cluster"
	"baton/internal/lab/kit/console"
)

func TestOnlyAnUnfinishedDownloadShowsAsStalled(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
		for _, name := range []string{"film/a.wav", "film/b.wav", "film/c.wav"} {
			c.Write(name, 3e6)
		}
		id := console.Last[cluster.Transfer](c, "alice send ./film --to bob").Delivery
		laterShows := func(words string, hasPart bool) {
			time.Sleep(31 * time.Minute)
			c.Says(c.Do("alice status", id), words)
			bob := c.Status("alice", id).Recipients[0]
			console.Equal(c, "Bob has a part", bob.HasPart, hasPart)
			console.Equal(c, "Bob has stalled", bob.Stalled, !hasPart)
		}
		c.Do("bob receive", id, "--out ./in --only a.wav")
		laterShows("has some files, 30%", true)

		slow := c.Start("bob receive", id, "--out ./in --only b.wav --limit 10kB")
		time.Sleep(time.Minute)
		slow.Kill()
		laterShows("stalled", false)

		c.Do("bob receive", id, "--out ./in --only b.wav")
		laterShows("has some files, 65%", true)
	})
}

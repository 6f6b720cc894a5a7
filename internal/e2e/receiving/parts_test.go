package receiving

import (
	"testing"

	"baton/internal/lab/cluster"
	"baton/internal/lab/kit/console"
)

func TestWhatTakingOneFilePutsOnRecord(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
		for _, name := range []string{"film/a.wav", "film/b.wav", "old/film/b.wav"} {
			c.Write(name, 3e6)
		}
		id := console.Last[cluster.Transfer](c, "alice send ./film --to bob").Delivery

		// The other file in this folder is of an older version, and has the same size.
		c.Do("bob receive", id, "--out ./old --only a.wav")
		console.Equal(c, "how Bob stands", c.Status("alice", id).Recipients[0].State, "receiving")

		c.Do("bob receive", id, "--out ./all")
		said := c.Do("bob receive", id, "--out ./part --only a.wav")
		c.Says(said, "only a part")
		c.Omits(said, "not say complete")
	})
}

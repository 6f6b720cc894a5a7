package sending

import (
	"os"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
)

func TestAHashListInAFollowedFolderIsRefused(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
		c.Write("raid/a", 10)
		c.Write("film/b", 10)
		ct.Check(c, os.Symlink(c.Path("raid"), c.Path("film/reel")))
		ct.Fails(c, c.Try("alice send ./film --to bob --follow-links --mhl ./raid/film.mhl"), 2, "would be part of")
	})
}

package receiving

import (
	"fmt"
	"os/exec"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
)

func TestARerunChecksWhatAFailedMergeLeftToMove(t *testing.T) {
	ct.NeedPrograms(t, "chattr")
	console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
		c.Write("film/mix.wav", 3e6)
		c.Write("film/master.mov", 3e6)
		id := console.Last[cluster.Transfer](c, "alice send ./film --to bob").Delivery
		c.Do("bob receive --out ./in --only mix.wav", id)
		func() {
			chattr := func(change string) error {
				return exec.CommandContext(c.Context(), "chattr", change, c.Path("in/film")).Run()
			}
			if err := chattr("+i"); err != nil {
				ct.Need(c, fmt.Errorf("it needs root, to make a folder immutable: %w", err))
			}
			defer func() { ct.Check(c, chattr("-i")) }()
			ct.Fails(c, c.Try("bob receive --out ./in", id), 5)
		}()
		c.Spoil(c.Glob("in/.baton-*/tree/film/master.mov"), func(master []byte) { copy(master, "TAGGED") })
		c.Do("bob receive --out ./in", id)
		c.Same("in/film/master.mov", "film/master.mov")
	})
}

package versions_test

import (
	"maps"
	"os"
	"path/filepath"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

// strace kills the update among its moves, so this needs real processes.
func TestAStoppedUpdateOfAnEndedDeliveryWaitsForItsFolder(t *testing.T) {
	t.Parallel()
	ct.NeedPrograms(t, "strace")
	c := ct.Start(t, cluster.Options{Relays: 4, Records: 1})
	s := &studio{T: t, Cluster: c, alice: c.User("alice"), bob: c.User("bob"), reel: filepath.Join(t.TempDir(), "reel")}
	render := func(text string) {
		s.write(filepath.Join(s.reel, "a", frame(0)), text)
		s.write(filepath.Join(s.reel, "z", frame(1)), text)
	}
	render("first")
	v1, out := s.send("--to", "bob"), t.TempDir()
	mine := s.receive(s.bob, v1.id, out).Path
	render("second")
	v2 := s.send("--replaces", v1.id, "--keep", "1h")
	s.receive(s.bob, v2.id, t.TempDir())

	update, doomed := []string{"receive", v2.id, "--out", out, "--overwrite"}, *s.bob
	doomed.Prefix = []string{"strace", "-D", "-f", "-o", os.DevNull, "-P", filepath.Join(mine, "z"), "-e", "trace=/^rename", "-e", "inject=/^rename:signal=KILL"}
	ct.Fails(t, doomed.Run(t.Context(), update...), -1)
	s.run(s.alice, []string{"cancel", v2.id})

	ct.Check(t, os.Rename(mine, mine+" aside"))
	ct.Fails(t, s.bob.Run(t.Context(), update...), 3, "put it back")
	ct.Check(t, os.Rename(mine+" aside", mine))
	s.run(s.bob, update)
	equal(s, "the folder is the second version", maps.Equal(s.files(mine), s.files(s.reel)), true)
}

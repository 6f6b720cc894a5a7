package studio

import (
	"path/filepath"
	"testing"

	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/treetest"
)

func TestLinksOutOfThePackageNeedAChoice(t *testing.T) {
	s := newScene(t)
	links := treetest.Files{"clip.mov": treetest.Symlink("../media/clip.mov"), "day1": treetest.Symlink("../media/day1"), "first": treetest.Symlink("day1/a")}
	reel := s.folder(links)
	treetest.Write(t, filepath.Dir(reel), treetest.Files{"media/clip.mov": "clip", "media/day1/a": "frame"})
	ct.Fails(t, s.try(s.alice, "send", reel, "--to", "bob"), 5, "clip.mov", "day1", "--follow-links", "--keep-links")
	ct.Fails(t, s.try(s.alice, "send", reel, "--to", "bob", "--follow-links", "--keep-links"), 2)
	s.wantNothingSent()
	arrives := func(flag string, want treetest.Files) {
		out := ct.MemoryDir(t)
		s.run(s.bob, line("receive", s.send(reel, flag).Delivery, "--out", out))
		treetest.Expect(t, filepath.Join(out, "reel"), want)
	}
	arrives("--follow-links", treetest.Files{"clip.mov": "clip", "day1": treetest.Folder, "day1/a": "frame", "first": links["first"]})
	arrives("--keep-links", links) // the same folder now has no bytes, but no drive is missing
}

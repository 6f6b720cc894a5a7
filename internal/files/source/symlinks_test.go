//go:build linux

package source_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"baton/internal/files/source"
	"baton/internal/lab/kit/treetest"
)

var follow = source.Options{Symlinks: source.FollowSymlinks}

func TestOnlyLinksThatWouldBreakAreFollowed(t *testing.T) {
	dir := film(t, treetest.Files{
		"a": "1", "in": treetest.Symlink("a"), "sub/up": treetest.Symlink("../a"), "sub/day": treetest.Symlink("../../media/day"),
		"../media/a": "2", "../media/day/deep/f": "3", "../media/day/deep/in": treetest.Symlink("../deep/f"),
		"../media/day/out": treetest.Symlink("../a"), // in the package this would lead to film/sub/a
	})
	must(t, os.Symlink(filepath.Join(dir, "a"), filepath.Join(dir, "z")))
	if _, err := source.Scan(t.Context(), dir, source.Options{}); !errors.Is(err, source.ErrSymlinksOut) {
		t.Fatalf("by default: %v", err)
	}
	s, err := source.Scan(t.Context(), dir, follow)
	must(t, err)
	defer s.Close()
	var entries []string
	for i, e := range s.Listing().Entries[1:] {
		entries = append(entries, s.Listing().Inner(i+1)+":"+e.Kind.String())
	}
	const want = "a:file in:link sub:folder sub/day:folder sub/day/deep:folder sub/day/deep/f:file sub/day/deep/in:link sub/day/out:file sub/up:link z:file"
	if got, err := contents(s); got != "1321" || strings.Join(entries, " ") != want {
		t.Fatalf("got %q, %v in %s", got, err, entries)
	}
	if same, err := s.Unchanged(t.Context()); !same {
		t.Errorf("Unchanged is false, %v", err)
	}
	must(t, os.Remove(filepath.Join(dir, "z")))
	must(t, os.Symlink("../media/a", filepath.Join(dir, "z")))
	if same, err := s.Unchanged(t.Context()); same || err != nil {
		t.Errorf("with a link that leads elsewhere now, Unchanged = %v, %v", same, err)
	}
}

func TestLinksThatCannotBeFollowedAreNamed(t *testing.T) {
	dir := film(t, treetest.Files{
		"gone": treetest.Symlink("../unplugged/a"), "around": treetest.Symlink(".."), "pipe": treetest.Symlink("../fifo"), "there": treetest.Symlink("../x"),
		"../x/y": treetest.Symlink("../y"), "../y/x": treetest.Symlink("../x"),
	})
	must(t, syscall.Mkfifo(filepath.Join(dir, "../fifo"), 0o600))
	_, err := source.Scan(t.Context(), dir, follow)
	treetest.Refused(t, err, "gone: the link to ../unplugged/a can't be followed", "around: the link leads to a folder that holds it",
		"pipe: it is a FIFO", "y/x: the link leads to a folder that holds it")
}

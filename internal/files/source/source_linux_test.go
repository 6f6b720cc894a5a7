package source_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"baton/internal/files/source"
	"baton/internal/lab/kit/treetest"
)

func TestLinksAreNotFollowedAndFIFOsNotOpened(t *testing.T) {
	dir := film(t, treetest.Files{
		"../marker": "secret", "a": "x", "out": treetest.Symlink("../marker"),
		"dangling": treetest.Symlink("nowhere"), "self": treetest.Symlink("self"), "here": treetest.Symlink("."),
	})
	must(t, syscall.Mkfifo(filepath.Join(dir, "pipe"), 0o600))
	for _, path := range []string{dir, filepath.Join(dir, "pipe")} {
		_, err := source.Scan(t.Context(), path, source.Options{})
		treetest.Refused(t, err, "pipe: it is a FIFO")
	}
	s, warnings := scan(t, dir, "pipe")
	if got, err := contents(s); got != "x" || len(s.Listing().Entries) != 6 {
		t.Errorf("got %q, %v in %+v", got, err, s.Listing())
	}
	if strings.Count(warnings, "\n") != 1 || !strings.Contains(warnings, "film/out: the link points outside") {
		t.Errorf("warnings: %s", warnings)
	}
}

// unprivileged hands dir to an ordinary user, and becomes that user.
func unprivileged(t *testing.T, dir string) {
	t.Helper()
	if os.Geteuid() != 0 {
		return
	}
	const nobody = 65534
	must(t, filepath.WalkDir(filepath.Dir(filepath.Dir(dir)), func(path string, _ os.DirEntry, _ error) error {
		return os.Lchown(path, nobody, nobody)
	}))
	must(t, syscall.Seteuid(nobody))
	t.Cleanup(func() { must(t, syscall.Seteuid(0)) })
}

func TestAllProblemsAreListedAtOnce(t *testing.T) {
	files := treetest.Files{"locked/a": "x"}
	for i := range 100 {
		files[fmt.Sprintf("f%02d", i)] = "x"
	}
	dir := film(t, files)
	unprivileged(t, dir)
	s, _ := scan(t, dir)
	must(t, syscall.Mkfifo(filepath.Join(dir, "pipe"), 0o600))
	chmod := func(mode os.FileMode) {
		must(t, os.Chmod(filepath.Join(dir, "f42"), mode))
		must(t, os.Chmod(filepath.Join(dir, "locked"), mode))
	}
	chmod(0)
	_, scanErr := source.Scan(t.Context(), dir, source.Options{})
	_, readErr := contents(s)
	chmod(0o700)
	treetest.Refused(t, scanErr, "f42: permission denied", "locked: permission denied", "pipe: it is a FIFO")
	treetest.Refused(t, readErr, "f42: permission denied")
	if got, err := contents(s); got != strings.Repeat("x", 101) {
		t.Errorf("once the fault is gone: %q, %v", got, err)
	}
}

func TestChangesAreNoticed(t *testing.T) {
	old := time.Unix(1e9, 0)
	rewrite := func(path, content string) {
		must(t, os.WriteFile(path, []byte(content), 0o600))
		must(t, os.Chtimes(path, old, old))
	}
	for name, c := range map[string]struct {
		change    func(path string)
		readFails bool
	}{
		"append":   {func(p string) { rewrite(p, "frame+") }, true},
		"truncate": {func(p string) { rewrite(p, "fr") }, true},
		"delete":   {func(p string) { must(t, os.Remove(p)) }, true},
		"touch":    {func(p string) { must(t, os.Chtimes(p, old, old.Add(1e9))) }, true},
		"FIFO":     {func(p string) { must(t, os.Remove(p)); must(t, syscall.Mkfifo(p, 0o600)) }, true},
		"add":      {func(p string) { rewrite(p+"2", "") }, false},
		"replace":  {func(p string) { rewrite(p+"2", "FRAME"); must(t, os.Rename(p+"2", p)) }, false},
		"relink":   {func(p string) { must(t, os.Remove(p+"l")); must(t, os.Symlink("b", p+"l")) }, false},
		"time put back": {func(p string) {
			time.Sleep(20 * time.Millisecond) // change times move in clock ticks
			rewrite(p, "frAme")
		}, false},
	} {
		dir := film(t, treetest.Files{"reel/a": "", "reel/al": treetest.Symlink("a")})
		path := filepath.Join(dir, "reel/a")
		rewrite(path, "frame")
		s, _ := scan(t, dir)
		must(t, s.ReadAt(make([]byte, 1), 0))
		c.change(path)
		if _, err := contents(s); c.readFails {
			treetest.Refused(t, err, "reel/a")
		}
		if same, err := s.Unchanged(t.Context()); same || err != nil {
			t.Errorf("%s: Unchanged = %v, %v", name, same, err)
		}
		if want := "film/reel/a" + map[string]string{"add": "2", "relink": "l"}[name]; !strings.HasSuffix(s.Changed(), want) {
			t.Errorf("%s: the change is said to be at %q", name, s.Changed())
		}
		if name == "replace" || name == "time put back" {
			again, _ := scan(t, dir)
			if now, err := contents(s); again.Fingerprint() == s.Fingerprint() || now == "frame" || err != nil {
				t.Errorf("%s: the stamp is the same, or a new read gives %q, %v", name, now, err)
			}
		}
	}
}

//go:build linux

package source_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"baton/internal/core/fault"
	"baton/internal/files/source"
	"baton/internal/files/tree"
	"baton/internal/lab/kit/treetest"
)

var must = treetest.Must

func film(t *testing.T, files treetest.Files) string {
	t.Helper()
	return treetest.Write(t, filepath.Join(t.TempDir(), "film"), files)
}

func scan(t *testing.T, path string, exclude ...string) (s *source.Source, warnings string) {
	t.Helper()
	s, err := source.Scan(t.Context(), path, source.Options{Exclude: exclude, Links: source.KeepLinks, Warn: func(w string) { warnings += w + "\n" }})
	must(t, err)
	t.Cleanup(func() { must(t, s.Close()) })
	return s, warnings
}

func contents(s *source.Source) (string, error) {
	p := make([]byte, s.Listing().ContentBytes())
	err := s.ReadAt(p, 0)
	return string(p), err
}

func TestEveryRangeReadsRight(t *testing.T) {
	s, _ := scan(t, film(t, treetest.Files{
		"0": "", "a/1": "ab", "a/2": "", "a/e/e": treetest.Folder, "a.b": "c", "e\u0301": "def", "é": "gh", "\xff": "",
	}))
	const want = "abcdefgh"
	must(t, tree.Each(t.Context(), len(want), func(from int) error {
		for to := from; to <= len(want); to++ {
			p := make([]byte, to-from)
			if err := s.ReadAt(p, int64(from)); err != nil || string(p) != want[from:to] {
				t.Errorf("bytes %d to %d are %q, %v", from, to, p, err)
			}
		}
		return nil
	}))
	if s.ReadAt(make([]byte, 2), 7) == nil || s.ReadAt(make([]byte, 2), -1) == nil {
		t.Error("read outside the contents")
	}
}

func TestTheNameIsTheLastElementGiven(t *testing.T) {
	dir := film(t, treetest.Files{"reel/a": "x", "latest": treetest.Link("reel")})
	t.Chdir(filepath.Join(dir, "reel"))
	for path, want := range map[string]string{".": "reel", "..": "film", "a": "a", "../reel/": "reel", "../latest": "latest"} {
		s, _ := scan(t, path)
		if got, err := contents(s); s.Listing().Name != want || got != "x" {
			t.Errorf("%s is called %s and holds %q, %v", path, s.Listing().Name, got, err)
		}
	}
	for _, path := range []string{"", "/"} {
		if _, err := source.Scan(t.Context(), path, source.Options{}); !fault.Usage.Has(err) {
			t.Errorf("%q gave %v", path, err)
		}
	}
	_, err := source.Scan(t.Context(), "gone\r", source.Options{})
	treetest.Refused(t, err, `gone\r`, "no such file")
}

func TestLinksAreNotFollowedAndFIFOsNotOpened(t *testing.T) {
	dir := film(t, treetest.Files{
		"../marker": "secret", "a": "x", "out": treetest.Link("../marker"),
		"dangling": treetest.Link("nowhere"), "self": treetest.Link("self"), "here": treetest.Link("."),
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
		dir := film(t, treetest.Files{"reel/a": "", "reel/al": treetest.Link("a")})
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
		if name == "replace" || name == "time put back" {
			again, _ := scan(t, dir)
			if now, err := contents(s); again.Stamp() == s.Stamp() || now == "frame" || err != nil {
				t.Errorf("%s: the stamp is the same, or a new read gives %q, %v", name, now, err)
			}
		}
	}
}

func TestSkippedFilesAreNoChange(t *testing.T) {
	dir := film(t, treetest.Files{"a": "x", "ascmhl/1.mhl": "y", ".DS_Store": "1", "ascmhl/.DS_Store": "1", "cache/a": "z"})
	s, warnings := scan(t, dir, "cache/")
	if !strings.Contains(warnings, "film/.DS_Store and 1 more") {
		t.Errorf("warnings: %s", warnings)
	}
	must(t, os.Remove(filepath.Join(dir, "ascmhl/.DS_Store")))
	treetest.Write(t, dir, treetest.Files{".DS_Store": "22", "Thumbs.db": "3", "cache/b": "z"})
	if same, err := s.Unchanged(t.Context()); !same {
		t.Errorf("Unchanged is false, %v", err)
	}
	again, _ := scan(t, dir, "cache")
	if got, _ := contents(s); got != "xy" || !bytes.Equal(s.Listing().Encode(), again.Listing().Encode()) || s.Stamp() != again.Stamp() {
		t.Errorf("the contents are %q, or a second scan differs", got)
	}
}

func TestAPathAtTheLimitIsSentFromAnyPlace(t *testing.T) {
	dir := film(t, treetest.Files{"a": "1"})
	root, err := os.OpenRoot(dir)
	must(t, err)
	defer root.Close()
	deep := strings.Repeat(strings.Repeat("d", 254)+"/", 16)
	must(t, root.MkdirAll(deep, 0o700))
	must(t, root.WriteFile(deep+"b", []byte("2"), 0o600))
	s, _ := scan(t, dir)
	if got, err := contents(s); got != "12" {
		t.Errorf("it sends %q, %v", got, err)
	}
}

func TestEveryFileThatIsLookedAtIsProgress(t *testing.T) {
	files := treetest.Files{}
	for i := range 100 {
		files[fmt.Sprint(i)] = "frame"
	}
	var steps atomic.Int64
	s, err := source.Scan(t.Context(), film(t, files), source.Options{Advance: func() { steps.Add(1) }})
	must(t, err)
	defer s.Close()
	scanning := steps.Swap(0)
	if _, err := s.Unchanged(t.Context()); err != nil || min(scanning, steps.Load()) < 200 { // its name is found, and it is examined
		t.Errorf("the scan has %d steps, and the check %d, %v", scanning, steps.Load(), err)
	}
}

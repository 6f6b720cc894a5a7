package source_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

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
	s, err := source.Scan(t.Context(), path, source.Options{Exclude: exclude, Symlinks: source.KeepSymlinks, Warn: func(w string) { warnings += w + "\n" }})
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
	treetest.NotOnWindows(t, treetest.NeedsSymlinks)
	dir := film(t, treetest.Files{"reel/a": "x", "latest": treetest.Symlink("reel")})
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

func TestSkippedFilesAreNoChange(t *testing.T) {
	dir := film(t, treetest.Files{"a": "x", "ascmhl/1.mhl": "y", ".DS_Store": "1", "ascmhl/.DS_Store": "1", "cache/a": "z"})
	s, warnings := scan(t, dir, "cache/")
	if !strings.Contains(warnings, filepath.FromSlash("film/.DS_Store and 1 more")) {
		t.Errorf("warnings: %s", warnings)
	}
	must(t, os.Remove(filepath.Join(dir, "ascmhl/.DS_Store")))
	treetest.Write(t, dir, treetest.Files{".DS_Store": "22", "Thumbs.db": "3", "cache/b": "z"})
	if same, err := s.Unchanged(t.Context()); !same {
		t.Errorf("Unchanged is false, %v", err)
	}
	again, _ := scan(t, dir, "cache")
	if got, _ := contents(s); got != "xy" || !bytes.Equal(s.Listing().Encode(), again.Listing().Encode()) || s.Fingerprint() != again.Fingerprint() {
		t.Errorf("the contents are %q, or a second scan differs", got)
	}
}

func TestAPathAtTheLimitIsSentFromAnyPlace(t *testing.T) {
	treetest.NotOnWindows(t, treetest.NeedsLongPaths)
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

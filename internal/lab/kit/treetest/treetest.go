// Package treetest makes and compares folders for tests.
package treetest

import (
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"baton/internal/core/fault"
)

// Files maps a path to a file's content, to [Folder] or to a [Symlink].
type Files map[string]string

// Folder stands for a folder in [Files].
const Folder = "<folder>"

const symlinkPrefix = "<link>"

// Symlink stands for a symlink in [Files].
func Symlink(target string) string { return symlinkPrefix + target }

// Must ends the test if err is not nil.
func Must(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

// Reasons for [NotOnWindows] that several tests have.
const (
	NeedsSymlinks    = "it needs symbolic links, which Wine 8 only pretends to make"
	NeedsLongPaths   = "it needs longer paths than Wine takes"
	NeedsWriters     = "it changes a file that Windows keeps locked"
	NeedsChangeTimes = "it needs a change time, to see a write that restores the file's own time"
)

// NotOnWindows skips a test there.
func NotOnWindows(tb testing.TB, why string) {
	tb.Helper()
	if runtime.GOOS == "windows" {
		tb.Skip(why)
	}
}

// Write creates files in dir, with the folders that lead to them, and returns dir.
func Write(tb testing.TB, dir string, files Files) string {
	tb.Helper()
	for name, content := range files {
		path := filepath.Join(dir, name)
		Must(tb, os.MkdirAll(filepath.Dir(path), 0o750))
		if target, ok := strings.CutPrefix(content, symlinkPrefix); ok {
			Must(tb, os.Symlink(target, path))
		} else if content == Folder {
			Must(tb, os.MkdirAll(path, 0o750))
		} else {
			Must(tb, os.WriteFile(path, []byte(content), 0o600))
		}
	}
	return dir
}

// Read returns everything below dir.
func Read(tb testing.TB, dir string) Files {
	tb.Helper()
	files := Files{}
	Must(tb, filepath.WalkDir(dir, func(path string, e fs.DirEntry, err error) error {
		name := filepath.ToSlash(strings.TrimPrefix(path, dir+string(filepath.Separator)))
		switch {
		case err != nil || path == dir:
		case e.IsDir():
			files[name] = Folder
		case e.Type() == fs.ModeSymlink:
			var target string
			target, err = os.Readlink(path)
			files[name] = Symlink(target)
		default:
			var content []byte
			content, err = os.ReadFile(path)
			files[name] = string(content)
		}
		return err
	}))
	return files
}

// Expect ends the test unless dir holds exactly want, folders included.
func Expect(tb testing.TB, dir string, want Files) {
	tb.Helper()
	got := Read(tb, dir)
	for _, name := range slices.Concat(slices.Sorted(maps.Keys(want)), slices.Sorted(maps.Keys(got))) {
		g, isThere := got[name]
		if w, isWanted := want[name]; g != w || isThere != isWanted {
			tb.Fatalf("%q: got %.40q (there: %v), want %.40q (wanted: %v)", name, g, isThere, w, isWanted)
		}
	}
}

// Refused ends the test unless err blames local files and mentions all the parts.
func Refused(tb testing.TB, err error, parts ...string) {
	tb.Helper()
	if !fault.Local.Has(err) {
		tb.Fatalf("got %v, want an error about local files", err)
	}
	for _, part := range parts {
		if !strings.Contains(filepath.ToSlash(err.Error()), filepath.ToSlash(part)) {
			tb.Fatalf("%q is not in the error: %v", part, err)
		}
	}
}

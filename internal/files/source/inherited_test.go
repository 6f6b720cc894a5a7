//go:build linux

package source_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"baton/internal/core/fault"
	"baton/internal/files/source"
	"baton/internal/lab/kit/treetest"
	"baton/internal/system/disk"
)

// Whatever happens to excluded files, versions that inherit their patterns send none of them, unless one is copied over
// a file that was sent. A refusal names each path that has one.
func TestInheritedPatternsSendNothingThatWasLeftOut(t *testing.T) {
	if !disk.OriginOf(t.TempDir()).Known() {
		t.Skip("this file system keeps no birth times")
	}
	passed := 0
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		dir := film(t, treetest.Files{"fees.csv": "SECRET", "office/pay": "SECRET", "reel/pay": "cut", "script": "words"})
		opts := source.Options{Exclude: []string{"fees*.csv", "./office"}}
		for version := 1; version <= 4; version++ {
			s, err := source.Scan(t.Context(), dir, opts)
			if refusal, ok := errors.AsType[*source.NewPathsError](err); ok && fault.Usage.Has(err) && slices.Equal(refusal.Exclude, opts.Exclude) {
				s, _ = scan(t, dir, "fees*.csv", "**/office")
				for i, e := range s.Listing().Entries {
					if text, _ := os.ReadFile(filepath.Join(dir, s.Listing().Inner(i))); string(text) == "SECRET" &&
						!slices.Contains(refusal.Paths, s.Listing().Path(i)) && !slices.Contains(refusal.Paths, s.Listing().Path(int(e.Parent))) {
						t.Errorf("seed %d: %q lacks %s", seed, refusal.Paths, s.Listing().Path(i))
					}
				}
				break
			}
			must(t, err)
			if got, err := contents(s); strings.Contains(got, "SECRET") || err != nil {
				t.Errorf("seed %d: version %d has %q, %v", seed, version, got, err)
			}
			must(t, s.Close())
			passed += min(version-1, 1)
			opts.Inherited, opts.Replaced = true, source.Replaced{Files: s.Listing(), Traces: s.Traces()}
			rearrange(t, random, dir, version)
		}
	}
	if passed < 30 {
		t.Errorf("only %d corrections have passed", passed)
	}
}

// rearrange makes one change. A step whose file is gone does nothing.
func rearrange(t *testing.T, random *rand.Rand, dir string, version int) {
	at := func(name string) string { return filepath.Join(dir, name) }
	secret, fresh := at([]string{"fees.csv", "../away.csv"}[random.IntN(2)]), at(fmt.Sprint("reel/new", version))
	switch random.IntN(8) {
	case 0:
		_ = os.Rename(secret, fresh)
	case 1:
		_ = os.Rename(secret, at("script"))
	case 2:
		_ = os.Rename(at("fees.csv"), at("../away.csv"))
	case 3: // saved under a new name
		must(t, os.WriteFile(fresh, []byte("SECRET"), 0o600))
	case 4:
		_ = os.CopyFS(at(fmt.Sprint("office copy ", version)), os.DirFS(at("office")))
	case 5:
		if os.Rename(at("office"), at("../moving")) == nil {
			must(t, errors.Join(os.RemoveAll(at("reel")), os.Rename(at("../moving"), at("reel"))))
		}
	case 6:
		must(t, os.WriteFile(at("script"), []byte("other words"), 0o600))
	case 7:
		must(t, os.WriteFile(at(fmt.Sprint("fees-", version, ".csv")), []byte("SECRET"), 0o600))
	}
}

func TestEveryNewPathIsNamed(t *testing.T) {
	dir := film(t, treetest.Files{"a.tmp": "x", "reel": "r"})
	first, _ := scan(t, dir, "*.tmp")
	treetest.Write(t, dir, treetest.Files{"b.tmp": "x", "empty": treetest.Folder, "link": treetest.Symlink("reel"), "sound/mix": "m"})
	_, err := source.Scan(t.Context(), dir, source.Options{Exclude: []string{"*.tmp"}, Inherited: true, Replaced: source.Replaced{Files: first.Listing()}})
	refusal, _ := errors.AsType[*source.NewPathsError](err)
	if refusal == nil || !slices.Equal(refusal.Paths, []string{"film/empty", "film/link", "film/sound/mix"}) || !strings.Contains(fault.Hint(err), `add --exclude "*.tmp";`) {
		t.Errorf("%v; %s", err, fault.Hint(err))
	}
}

func TestAChangedFileWithTheSizeOfOneInAnExcludedFolderIsNamed(t *testing.T) {
	for text, want := range map[string][]string{"the fees": {"film/notes"}, "other words": nil} {
		dir := film(t, treetest.Files{"notes": "n", "same": "unedited", "office/2026/fees": "the fees"})
		first, _ := scan(t, dir, "office")
		treetest.Write(t, dir, treetest.Files{"notes": text})
		s, err := source.Scan(t.Context(), dir, source.Options{Exclude: []string{"office"}, Inherited: true, Replaced: source.Replaced{Files: first.Listing()}})
		if err == nil {
			must(t, s.Close())
		}
		wantAsked(t, err, want)
	}
}

func TestAChangedObjectWithTheSizeOfAnExcludedOneIsNamed(t *testing.T) {
	for size, want := range map[int64][]string{1: nil, 5: {"film/notes"}, 6: {"film/notes"}, 7: nil} {
		all := func(notes source.Named) []source.Named {
			return []source.Named{notes, {Inner: "same", Size: 5}, {Inner: "office/2026/fees", Size: 5}, {Inner: "pay.csv", Size: 6}, {Inner: ".DS_Store", Size: 7}}
		}
		opts := source.Options{Exclude: []string{"office", "*.csv"}}
		first, err := source.Choose(t.Context(), "s3://b/film", "film", all(source.Named{Inner: "notes", Size: 1}), opts)
		must(t, err)
		opts.Inherited, opts.Replaced.Files = true, first
		_, err = source.Choose(t.Context(), "s3://b/film", "film", all(source.Named{Inner: "notes", Size: size, ModTime: 1}), opts)
		wantAsked(t, err, want)
	}
}

func wantAsked(t *testing.T, err error, paths []string) {
	t.Helper()
	if refusal, is := errors.AsType[*source.NewPathsError](err); is && !slices.Equal(refusal.Paths, paths) || !is && (err != nil || paths != nil) {
		t.Errorf("got %v, want a question about %q", err, paths)
	}
}

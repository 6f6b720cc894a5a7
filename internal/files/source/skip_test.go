//go:build linux

package source_test

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/files/source"
	"baton/internal/lab/kit/treetest"
)

func TestWhatIsNeverSentStaysOutHoweverItIsReached(t *testing.T) {
	const partial = ".baton-0123456789abcdef.partial"
	dir := film(t, treetest.Files{
		"a": "1", "Thumbs.db": "x", "$RECYCLE.BIN/old": "x", partial + "/plain": "x", "cut [2]/fees [net].xls": "x", "cut [2]/b.xls": "x",
		"settings": treetest.Symlink("../config"), "key": treetest.Symlink("../config/baton/key"), "fee": treetest.Symlink("../config/fees/may"),
		"../config/baton/key": "x", "../config/look": "2", "../config/fees/may": "x",
	})
	at := func(name string) string { return filepath.Join(dir, name) }
	must(t, os.Symlink("config", at("../alias")))
	options := source.Options{
		Symlinks: source.FollowSymlinks, Home: at("../alias/baton"),
		Exclude: []string{"fees [net].xls", "**/cut [2]/b.*", "fee", "fees", "*.tmp"},
	}
	named := []string{at("a"), at("Thumbs.db"), at("$RECYCLE.BIN"), at(partial), at("cut [2]"), at("key"), at("settings"), at("../config/baton")}
	for _, parts := range [][]string{nil, named} {
		path, warnings := dir, ""
		if options.Parts, options.Warn = parts, func(w string) { warnings += w }; parts != nil {
			path = "film"
		}
		s, err := source.Scan(t.Context(), path, options)
		must(t, err)
		if got, err := contents(s); got != "12" {
			t.Errorf("with the parts %q it sends %q, %v", parts, got, err)
		}
		if same, err := s.Unchanged(t.Context()); !same || !strings.Contains(warnings, "your key") || !strings.Contains(warnings, "unfinished download") {
			t.Errorf("Unchanged is %v, %v, and the warnings are %q", same, err, warnings)
		}
		must(t, s.Close())
	}
	options.Parts = nil
	must(t, os.WriteFile(at("b.tmp"), nil, 0o600))
	for _, name := range []string{"key", "../config/baton", partial, partial + "/plain", "$RECYCLE.BIN", "b.tmp", "cut [2]/fees [net].xls"} {
		if _, err := source.Scan(t.Context(), at(name), options); !fault.Usage.Has(err) {
			t.Errorf("a send of %s alone gives %v", name, err)
		}
	}
}

func TestWastebasketsAndUnaskedFilesAreSkippedAndAreNoChange(t *testing.T) {
	dir := film(t, treetest.Files{
		"a": "2", "Trash/b": "1", "._a": "x", "Trash/._b": "x", ".Trash-1000/files/old": "x", "#recycle/old": "x", "Trash/#Recycle/old": "x", "@Recycle/old": "x", ".local/share/Trash/files/old": "x",
	})
	s, warnings := scan(t, dir)
	if got, err := contents(s); got != "12" || strings.Count(warnings, "skipped") != 6 || !strings.Contains(warnings, "._a and 1 more") {
		t.Errorf("it sends %q, %v, and warns:\n%s", got, err, warnings)
	}
	treetest.Write(t, dir, treetest.Files{"._a": "xx", "._Trash": "x", "Trash/@eaDir/b/thumb.jpg": "x", ".@__thumb/a": "x"})
	if same, err := s.Unchanged(t.Context()); !same {
		t.Errorf("it has changed: %v", err)
	}
}

// macNote returns a ._NAME file as macOS lays it out: the Finder's notes, and then a resource fork of some length.
func macNote(forkBytes uint32) string {
	const forkAt = 3810
	note := append([]byte("\x00\x05\x16\x07\x00\x02\x00\x00Mac OS X        "), 0, 2)
	for _, n := range []uint32{9, 50, forkAt - 50, 2, forkAt, forkBytes} {
		note = binary.BigEndian.AppendUint32(note, n)
	}
	return string(note) + strings.Repeat("\x00", forkAt+int(forkBytes)-len(note))
}

func TestAResourceForkIsSentLikeAnyFile(t *testing.T) {
	blank, fork := macNote(286), macNote(5000)
	dir := film(t, treetest.Files{"._cut": blank, "._font": fork, "._half": fork[:30], "._none": macNote(0), "._old/mine": "1", "cut": "2", "font": ""})
	s, warnings := scan(t, dir)
	if got, err := contents(s); got != fork+"12" || !strings.Contains(warnings, "._cut and 2 more") {
		t.Errorf("it sends %d bytes, %v, and warns:\n%s", len(got), err, warnings)
	}
	if got := outcome(t, dir, source.Options{Exclude: []string{"font"}}); !strings.HasPrefix(got, "12 ") {
		t.Errorf("without the font it gives %.200q", got)
	}
	treetest.Write(t, dir, treetest.Files{"._cut": macNote(0), "._new": blank})
	if same, err := s.Unchanged(t.Context()); !same {
		t.Errorf("notes with no fork have changed it: %v", err)
	}
	treetest.Write(t, dir, treetest.Files{"._cut": fork})
	if same, _ := s.Unchanged(t.Context()); same {
		t.Error("a new fork is no change")
	}
	for _, symlinks := range []source.SymlinkPolicy{source.RefuseSymlinks, source.FollowSymlinks} {
		if got := outcome(t, "fonts", source.Options{Symlinks: symlinks, Parts: []string{dir + "/._font", dir + "/font"}}); got != fork {
			t.Errorf("named among several paths, it gives %.200q", got)
		}
	}
}

func TestJunkThatADeliveryWasBegunWithStillCounts(t *testing.T) {
	dir := film(t, treetest.Files{"._a": "1", "._b": "x", "@eaDir/a/thumb": "2", "@eaDir/b/thumb": "x", "@eaDir.txt": "3", "a": "4"})
	earlier := &listing.Listing{Name: "film", Entries: []listing.Entry{
		{Kind: listing.Folder}, {Name: "._a"}, {Name: "@eaDir"}, {Name: "a", Parent: 2}, {Name: "thumb", Parent: 3}, {Name: "@eaDir.txt"}, {Name: "a"},
	}}
	named, err := filepath.Glob(filepath.Join(dir, "*"))
	must(t, err)
	for path, parts := range map[string][]string{dir: nil, "film": named} {
		var warnings string
		s, err := source.Scan(t.Context(), path, source.Options{Parts: parts, Earlier: earlier, Warn: func(w string) { warnings += w }})
		must(t, err)
		if got, err := contents(s); got != "1234" || !s.KeptJunk() || !strings.Contains(warnings, "kept ") {
			t.Errorf("%s sends %q, %v, and warns: %s", path, got, err, warnings)
		}
		treetest.Write(t, dir, treetest.Files{"@eaDir/a/more": "x"})
		if same, err := s.Unchanged(t.Context()); !same {
			t.Errorf("%s has changed by junk that it does not have: %v", path, err)
		}
		treetest.Write(t, dir, treetest.Files{"._a": "11"})
		if same, _ := s.Unchanged(t.Context()); same {
			t.Errorf("%s has not changed with its own file", path)
		}
		treetest.Write(t, dir, treetest.Files{"._a": "1"})
		must(t, s.Close())
	}
}

package mhl

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"baton/internal/core/listing"
	"baton/internal/lab/kit/treetest"
)

var list = List{Listing: &listing.Listing{Name: "film", Entries: []listing.Entry{{Kind: listing.Folder}}}, Comment: "a test"}

func TestAHashListReplacesNoFileThatWasMadeMeanwhile(t *testing.T) {
	dir, mine := t.TempDir(), treetest.Files{"list.mhl": "my own"}
	file := filepath.Join(dir, "list.mhl")
	treetest.Must(t, list.CheckPlace(file, filepath.Join(dir, "film")))
	treetest.Write(t, dir, mine)
	treetest.Refused(t, list.Store(file, Hashes{0}), "in the way")
	treetest.Expect(t, dir, mine)
}

func TestAHashListStaysOutOfThePackageInAnySpelling(t *testing.T) {
	dir := treetest.Write(t, t.TempDir(), treetest.Files{"FILM": treetest.Folder})
	if list.CheckPlace(filepath.Join(dir, "FILM", "list.mhl"), filepath.Join(dir, "film")) == nil {
		t.Error("a drive that ignores case would have it inside")
	}
}

func TestAHashListHasItsCheckerIgnoreWhatASendSkips(t *testing.T) {
	dir := t.TempDir()
	treetest.Must(t, list.Store(filepath.Join(dir, "list.mhl"), Hashes{0}))
	if text := treetest.Read(t, dir)["list.mhl"]; !strings.Contains(text, "<pattern>Thumbs.db</pattern>") {
		t.Error(text)
	}
}

func TestAHashListHasItsCheckerIgnoreNothingThatWasSent(t *testing.T) {
	old := List{Listing: &listing.Listing{Name: "film", Entries: []listing.Entry{{Kind: listing.Folder}, {Kind: listing.File, Name: "._a"}}}}
	if ignored := old.ignored(); slices.Contains(ignored, "._*") || !slices.Contains(ignored, `\#recycle`) {
		t.Error(ignored)
	}
}

func TestAHashListHasItsCheckerIgnoreLinksUnlessThatCouldHideAFile(t *testing.T) {
	linked := List{Listing: &listing.Listing{Name: "film", Entries: []listing.Entry{
		{Kind: listing.Folder}, {Kind: listing.Folder, Name: "take [1]"}, {Kind: listing.Symlink, Name: "last*", Parent: 1, Target: "a"},
	}}}
	dir := t.TempDir()
	treetest.Must(t, linked.Store(filepath.Join(dir, "list.mhl"), make(Hashes, 3)))
	if text := treetest.Read(t, dir)["list.mhl"]; !strings.Contains(text, `<pattern>**/film/take[ ]\[1]/last\*</pattern>`) {
		t.Error(text)
	}
	if linked.Listing.Entries[1].Name = "film"; linked.symlinks() != nil {
		t.Error(linked.symlinks())
	}
}

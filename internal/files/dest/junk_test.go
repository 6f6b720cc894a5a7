//go:build linux

package dest

import (
	"path/filepath"
	"slices"
	"testing"

	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/lab/kit/treetest"
)

func TestJunkCountsOnlyIfThePackageHasIt(t *testing.T) {
	l := &listing.Listing{Name: "film", Entries: []listing.Entry{
		{Kind: listing.Folder}, {Kind: listing.File, Name: "._a", Size: 1},
		{Kind: listing.Folder, Name: ".local"}, {Kind: listing.Folder, Name: "share", Parent: 2}, {Kind: listing.Folder, Name: "@eaDir"},
	}}
	top := treetest.Write(t, t.TempDir(), treetest.Files{"._a": "1", "._b": "x", "@eaDir/new": "x", "#recycle/old": "x", ".local/share/Trash/old": "x", "mine": "x"})
	view, err := Inspect(t.Context(), top, l)
	treetest.Must(t, err)
	defer view.Close()
	if extra, err := view.Extra(t.Context()); len(extra) != 1 || !slices.Contains(extra, filepath.Join(view.tree.Path(0), "mine")) {
		t.Errorf("the extra files are %q, %v", extra, err)
	}
	treetest.Write(t, top, treetest.Files{"._a": "longer"})
	if _, err := Inspect(t.Context(), top, l); !fault.Integrity.Has(err) {
		t.Errorf("with a file of the package changed it gives %v", err)
	}
}

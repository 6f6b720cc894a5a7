package web

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"baton"
	"baton/internal/core/listing"
)

func TestAPackageIsListedByFolderOrBySearch(t *testing.T) {
	list := &listing.Listing{Name: "reel", Entries: []listing.Entry{
		{Kind: listing.Folder},
		{Name: "a.wav", Kind: listing.File, Size: 1},
		{Name: "reel", Kind: listing.Folder},
		{Name: "a.wav", Kind: listing.File, Size: 10, Parent: 2},
		{Name: "empty", Kind: listing.Folder, Parent: 2},
		{Name: "\xff.WAV", Kind: listing.File, Size: 100, Parent: 2},
		{Name: "z", Kind: listing.Symlink, Target: "a.wav"},
	}}
	if err := list.Validate(); err != nil {
		t.Fatal(err)
	}
	public := &baton.Listing{Name: list.Name}
	for _, e := range list.Entries {
		public.Entries = append(public.Entries, baton.Entry{Name: e.Name, Target: e.Target, Size: e.Size, Parent: e.Parent, Kind: baton.EntryKind(e.Kind)})
	}
	for _, c := range []struct {
		folder, offset int
		filter, want   string
	}{
		{0, 0, "", "reel{2 6 2 110} a.wav{1 2 1 1} z{6 7 0 0} "},
		{0, 2, "", "z{6 7 0 0} "},
		{0, 99, "", ""},
		{2, 0, "", `empty{4 5 0 0} a.wav{3 4 1 10} \xff.WAV{5 6 1 100} `},
		{0, 0, ".wav", `a.wav{1 2 1 1} reel/a.wav{3 4 1 10} reel/\xff.WAV{5 6 1 100} `},
		{0, 0, " reel/reel/A. ", "reel/a.wav{3 4 1 10} "},
		{2, 0, "a.w*", "a.wav{3 4 1 10} "},
		{0, 0, "*.wa", ""},
	} {
		page, err := newTree(public).list(fileQuery{Folder: c.folder, Filter: c.filter, Offset: c.offset})
		var got string
		for _, row := range page.Rows {
			got += fmt.Sprintf("%s%v ", row.Name, row.span)
		}
		if err != nil || got != c.want {
			t.Errorf("%+v: got %s, %v", c, got, err)
		}
	}
	if allButOne := newTree(public).within([][2]int{{0, 3}, {4, 99}}); fmt.Sprint(allButOne) != "[1 4 5 6]" {
		t.Errorf("all but entry 3 is %v", allButOne)
	}
	// The pattern reel/a.wav would match both files of that name.
	if picked, err := list.Select(nil, 1); err != nil || picked.Bytes(list) != 1 {
		t.Errorf("entry 1 alone has %d bytes, %v", picked.Bytes(list), err)
	}
	if _, err := list.Select(nil, 7); err == nil {
		t.Error("an entry past the end was picked")
	}
}

func TestALocalNameThatIsNoUTF8CanBeEntered(t *testing.T) {
	dir := t.TempDir()
	for _, name := range []string{".hidden", "\xfe/first", "\xff/second"} {
		if err := os.MkdirAll(filepath.Join(dir, name), 0o755); err != nil {
			t.Fatal(err)
		}
	}
	top, err := browse(t.Context(), folderQuery{Place: place{Text: dir}})
	if err != nil || top.Total != 2 {
		t.Fatalf("got %+v, %v", top, err)
	}
	if inner, err := browse(t.Context(), folderQuery{Place: top.Rows[1].Place}); err != nil || inner.Rows[0].Name != "second" {
		t.Fatalf("got %+v, %v", inner, err)
	}
}

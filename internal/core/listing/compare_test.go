package listing

import (
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"
)

// drawVersion returns a listing whose files have the returned paths. Some names sort differently as whole paths.
func drawVersion(random *rand.Rand) (*Listing, map[string]bool) {
	l, files := &Listing{Entries: []Entry{{Kind: Folder}}}, map[string]bool{}
	var fill func(parent int32, dir string)
	fill = func(parent int32, dir string) {
		for _, name := range []string{"a", "a.b", "b"} {
			switch kind := random.IntN(3); {
			case kind == 1:
				l.Entries, files[path.Join(dir, name)] = append(l.Entries, Entry{Name: name, Parent: parent, Kind: File, Size: 1}), true
			case kind == 2 && strings.Count(dir, "/") < 2:
				l.Entries = append(l.Entries, Entry{Name: name, Parent: parent, Kind: Folder})
				fill(int32(len(l.Entries)-1), path.Join(dir, name))
			}
		}
	}
	fill(0, "")
	return l, files
}

func TestCompareFindsTheFilesThatOnlyOneVersionHas(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 500 {
		then, had := drawVersion(random)
		now, has := drawVersion(random)
		check := func(l *Listing, got Subset, own, other map[string]bool) {
			var paths []string
			for _, i := range got.Entries {
				paths = append(paths, l.Inner(i))
			}
			want := slices.DeleteFunc(slices.Sorted(maps.Keys(own)), func(p string) bool { return other[p] })
			if slices.Sort(paths); !slices.Equal(paths, want) || got.Bytes != int64(len(want)) {
				t.Fatalf("got %q with %d bytes, want %q", paths, got.Bytes, want)
			}
		}
		d := Compare(then, now)
		check(then, d.Removed, had, has)
		check(now, d.Added, has, had)
	}
}

func TestWhatASendNowSkipsIsNotRemoved(t *testing.T) {
	top, reel := Entry{Kind: Folder}, Entry{Name: "reel", Kind: File, Size: 1000}
	then := &Listing{Entries: []Entry{top,
		{Name: ".DS_Store", Kind: File, Size: 100},
		{Name: ".Trash", Kind: Folder}, {Name: "take", Parent: 2, Kind: File, Size: 100},
		{Name: "._font", Kind: File, Size: 900},
		{Name: "._notes", Kind: File, Size: 100},
		{Name: "._reel", Kind: File, Size: 4096},
		{Name: ".baton-00.partial", Kind: File, Size: 100},
		reel,
	}}
	if d := Compare(then, &Listing{Entries: []Entry{top, reel}}); !slices.Equal(d.Removed.Entries, []int{4}) || d.RemovesMost(then) {
		t.Errorf("without the fork: %+v", d)
	}
	if d := Compare(then, &Listing{Entries: []Entry{top}}); !d.RemovesMost(then) {
		t.Errorf("without any file: %+v", d)
	}
}

package dest

// A drive may take two names for one. No table says which, so the drive is asked: a name that opens, and that its
// folder does not list, is another spelling of one that it lists.

import (
	"io/fs"
	"maps"
	"os"
	"slices"

	"baton/internal/core/listing"
)

// spellings tell which entry of the package a name in one of its folders leads to.
type spellings struct {
	view     *View
	folder   int
	names    []string          // as the drive lists them
	listed   map[string]bool   // the same
	folded   map[string]string // the same by [listing.Fold], once that is needed
	entries  map[string]int    // by those names
	unlisted []int             // entries that open, under a name that is like none of those
}

// spellingsOf reads a folder, in which some entries are expected.
func (v *View) spellingsOf(folder int, expected []int32) (*spellings, error) {
	names, err := v.tree.Names(folder, 0)
	return v.spellingsAmong(names, folder, expected), err
}

func (v *View) spellingsAmong(names []string, folder int, expected []int32) *spellings {
	s := &spellings{view: v, folder: folder, names: names, listed: map[string]bool{}, entries: map[string]int{}}
	for _, name := range names {
		s.listed[name] = true
	}
	for _, entry := range expected {
		switch i, name := int(entry), v.listing.Entries[entry].Name; {
		case !s.listed[name] && !v.opens(i):
		case s.stored(name) == "":
			s.unlisted = append(s.unlisted, i)
		default:
			s.entries[s.stored(name)] = i
		}
	}
	return s
}

// stored returns how the drive lists a name that opens, or "" if that differs in more than case and accents.
func (s *spellings) stored(name string) string {
	if s.listed[name] {
		return name
	} else if s.folded == nil {
		s.folded = map[string]string{}
		for _, other := range s.names {
			s.folded[listing.Fold(other)] = other
		}
	}
	return s.folded[listing.Fold(name)]
}

// entryOf returns the entry that a name which opens leads to, or may lead to, or else -1.
func (s *spellings) entryOf(name string) int {
	stored := s.stored(name)
	if i, is := s.entries[stored]; is {
		return i
	}
	suspects := s.unlisted
	if stored == "" {
		suspects = slices.Concat(suspects, slices.Sorted(maps.Values(s.entries)))
	}
	for _, i := range suspects {
		if a, b := s.lstat(name), s.lstat(s.view.listing.Entries[i].Name); a != nil && b != nil && mayBeOneFile(a, b) {
			return i
		}
	}
	return -1
}

func (s *spellings) lstat(name string) (info fs.FileInfo) {
	_ = s.view.tree.InFolder(int32(s.folder), func(folder *os.Root) (err error) { // it gives nil then
		info, err = folder.Lstat(name)
		return err
	})
	return info
}

// mayBeOneFile does not ask [os.SameFile], since FUSE may give each spelling a number of its own.
func mayBeOneFile(a, b fs.FileInfo) bool {
	return a.Mode() == b.Mode() && a.Size() == b.Size() && a.ModTime().Equal(b.ModTime()) && changeTime(a) == changeTime(b)
}

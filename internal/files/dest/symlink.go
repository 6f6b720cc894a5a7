package dest

import (
	"slices"
	"sort"
	"strings"

	"baton/internal/core/listing"
)

// maxSymlinkHops is how many symlinks Windows follows in one path.
const maxSymlinkHops = 63

// leadsToFolder reports whether the symlink that is entry i ends at a folder of the package. Windows has one kind
// of symlink for folders and one for files. The disk can't tell which is needed, since the path may pass symlinks
// that are yet to be made, or end at a folder that was not chosen.
func (s *shape) leadsToFolder(i int) bool {
	entries := s.listing.Entries
	at, way := i, []string(nil)
	for hops := 0; ; {
		switch e := &entries[at]; {
		case e.Kind == listing.Symlink:
			if hops++; hops > maxSymlinkHops || at == 0 || strings.HasPrefix(e.Target, "/") {
				return false
			}
			at, way = int(e.Parent), append(strings.Split(e.Target, "/"), way...)
		case e.Kind != listing.Folder:
			return false
		case len(way) == 0:
			return true
		default:
			var found bool
			if at, found = s.step(at, way[0]); !found {
				return false
			}
			way = way[1:]
		}
	}
}

// step returns the entry that one name of a path leads to from a folder, if that is in the package.
func (s *shape) step(folder int, name string) (entry int, found bool) {
	switch name {
	case "", ".":
		return folder, true
	case "..":
		return int(s.listing.Entries[folder].Parent), folder != 0
	}
	// A listing is depth first and in the order of the names, so its paths are sorted name by name.
	wanted := strings.Split(s.listing.Path(folder)+"/"+name, "/")
	return sort.Find(len(s.listing.Entries), func(i int) int {
		return slices.Compare(wanted, strings.Split(s.listing.Path(i), "/"))
	})
}

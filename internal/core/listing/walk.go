package listing

import (
	"slices"
	"sort"
	"strings"
)

// maxSymlinkHops is how many symlinks Windows follows in one path.
const maxSymlinkHops = 63

// LeadsToFolder reports whether the symlink that is entry i ends at a folder of the package. Windows has one kind
// of symlink for folders and one for files. The disk can't tell which is needed, since the path may pass symlinks
// that are yet to be made, or end at a folder that was not chosen.
func (l *Listing) LeadsToFolder(i int) bool {
	entries := l.Entries
	at, way := i, []string(nil)
	for hops := 0; ; {
		switch e := &entries[at]; {
		case e.Kind == Symlink:
			if hops++; hops > maxSymlinkHops || at == 0 || strings.HasPrefix(e.Target, "/") {
				return false
			}
			at, way = int(e.Parent), append(strings.Split(e.Target, "/"), way...)
		case e.Kind != Folder:
			return false
		case len(way) == 0:
			return true
		default:
			var found bool
			if at, found = l.step(at, way[0]); !found {
				return false
			}
			way = way[1:]
		}
	}
}

// step returns the entry that one name of a path leads to from a folder, if that is in the package.
func (l *Listing) step(folder int, name string) (entry int, found bool) {
	switch name {
	case "", ".":
		return folder, true
	case "..":
		return int(l.Entries[folder].Parent), folder != 0
	}
	// A listing is depth first and in the order of the names, so its paths are sorted name by name.
	wanted := strings.Split(l.Path(folder)+"/"+name, "/")
	return sort.Find(len(l.Entries), func(i int) int {
		return slices.Compare(wanted, strings.Split(l.Path(i), "/"))
	})
}

// Children returns the entries in each folder, in the order of their names.
func (l *Listing) Children() map[int32][]int32 {
	children := make(map[int32][]int32)
	for i := 1; i < len(l.Entries); i++ {
		parent := l.Entries[i].Parent
		children[parent] = append(children[parent], int32(i))
	}
	return children
}

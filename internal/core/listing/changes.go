package listing

// Counterparts returns for each entry of l the entry of other that has the same path below
// the package's name, or -1.
func (l *Listing) Counterparts(other *Listing) []int {
	type place struct {
		parent int32
		name   string
	}
	places := make(map[place]int, len(other.Entries))
	for i, e := range other.Entries[1:] {
		places[place{e.Parent, e.Name}] = i + 1
	}
	same := make([]int, len(l.Entries))
	for i := 1; i < len(same); i++ {
		at, found := places[place{int32(same[l.Entries[i].Parent]), l.Entries[i].Name}]
		if same[i] = at; !found {
			same[i] = -1
		}
	}
	return same
}

// Changes say how a version differs from an earlier one. They name files and symlinks, by their paths below the
// package's name.
type Changes struct{ Added, Changed, Removed []string }

// Since returns how l differs from earlier. It calls otherBytes for each non-empty file that has kept its path and
// its size, to learn whether its bytes differ. The arguments are the file's indexes in the two listings.
func (l *Listing) Since(earlier *Listing, otherBytes func(now, then int) bool) Changes {
	c := Changes{[]string{}, []string{}, []string{}}
	path := func(of *Listing, i int) string {
		if i == 0 {
			return of.Name
		}
		return of.Inner(i)
	}
	for i, at := range l.Counterparts(earlier) {
		switch e := l.Entries[i]; {
		case e.Kind == Folder:
		case at < 0 || earlier.Entries[at].Kind == Folder:
			c.Added = append(c.Added, path(l, i))
		case e.Kind != earlier.Entries[at].Kind || e.Size != earlier.Entries[at].Size || e.Target != earlier.Entries[at].Target || e.Size > 0 && otherBytes(i, at):
			c.Changed = append(c.Changed, path(l, i))
		}
	}
	for i, at := range earlier.Counterparts(l) {
		if earlier.Entries[i].Kind != Folder && (at < 0 || l.Entries[at].Kind == Folder) {
			c.Removed = append(c.Removed, path(earlier, i))
		}
	}
	return c
}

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

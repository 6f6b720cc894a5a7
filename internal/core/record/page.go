package record

import (
	"cmp"
	"slices"

	"baton/internal/core/digest"
)

// A Place is an entry's position in the order of [Set.Entries]. It does not change when other entries come or go.
type Place struct {
	_     struct{} `cbor:",toarray"`
	Stage int
	Seq   int
	Time  int64
	Hash  digest.Hash
}

func (it *item) place() Place {
	return Place{Stage: it.stage, Seq: it.seq, Time: it.time, Hash: it.hash}
}

func (p Place) compare(other Place) int {
	if c := cmp.Or(cmp.Compare(p.Stage, other.Stage), cmp.Compare(p.Seq, other.Seq), cmp.Compare(p.Time, other.Time)); c != 0 {
		return c
	}
	return digest.Compare(p.Hash, other.Hash)
}

// Page returns the entries from a place on, until they exceed size bytes. It also returns the place of the next
// entry, or nil at the end. The zero place comes before all others. If have holds a peer's [Set.PartSums], Page
// leaves out the parts in which the peer agrees.
func (s *Set) Page(have []digest.Hash, from Place, size int) (entries []Entry, next *Place) {
	items := s.unlike(have)
	first, _ := slices.BinarySearchFunc(items, from, func(it *item, p Place) int { return it.place().compare(p) })
	for _, it := range items[first:] {
		if size < 0 {
			return entries, new(it.place())
		}
		entries, size = append(entries, it.Entry), size-Bytes([]Entry{it.Entry})
	}
	return entries, nil
}

func (s *Set) unlike(have []digest.Hash) (items []*item) {
	if len(have) != Parts {
		return s.items()
	}
	for part, sum := range have {
		if sum == s.partSum(part) {
			continue
		}
		for _, t := range s.tables() {
			for _, r := range t.leaf(part).all() {
				items = append(items, r.item)
			}
		}
	}
	slices.SortFunc(items, compareItems)
	return items
}

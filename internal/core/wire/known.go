package wire

import (
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
)

// ListParts is the number of parts of a user's list, by the first bits of the ids.
const ListParts = 64

// Parts has a bit for each part of a list.
type Parts uint64

// Has reports whether id lies in one of p.
func (p Parts) Has(id delivery.ID) bool { return p>>partOf(id)&1 == 1 }

func partOf(id delivery.ID) int { return int(id[0]) * ListParts >> 8 }

// ListSums hold a hash of the ids and versions in each part of a list.
type ListSums [ListParts]digest.Hash

// SumList computes a list's [ListSums]. The deliveries must come in the order of their ids.
func SumList(versions func(yield func(delivery.ID, digest.Hash) bool)) *ListSums {
	var rows [ListParts][]byte
	for id, version := range versions {
		rows[partOf(id)] = append(append(rows[partOf(id)], id[:]...), version[:]...)
	}
	var sums ListSums
	for part := range sums {
		sums[part] = digest.Sum("list part", rows[part])
	}
	return &sums
}

// Same returns the parts in which two lists agree.
func (s *ListSums) Same(other *ListSums) (same Parts) {
	for part := range s {
		if s[part] == other[part] {
			same |= 1 << part
		}
	}
	return same
}

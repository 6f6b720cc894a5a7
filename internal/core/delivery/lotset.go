package delivery

import (
	"encoding/binary"
	"errors"
	"iter"
	"slices"
)

// MaxLots bounds a delivery's lots, and so every [LotSet]. 16 TB needs 65,240.
const MaxLots = 1 << 17

// A LotSet is an immutable set of lot indexes. The zero value is empty.
//
// It is encoded as the gaps between its members, in varints. A relay holds
// about one lot in a hundred of a large delivery, which makes a byte a lot.
type LotSet struct{ sorted []int32 }

// Lots returns the set of the given lots.
func Lots(lots ...int) LotSet {
	if len(lots) == 0 {
		return LotSet{}
	}
	sorted := make([]int32, len(lots))
	for i, lot := range lots {
		sorted[i] = int32(lot)
	}
	slices.Sort(sorted)
	return LotSet{slices.Compact(sorted)}
}

// CollectLots returns the set of the lots in seq.
func CollectLots(seq iter.Seq[int]) LotSet { return Lots(slices.Collect(seq)...) }

// Len returns the number of lots in s.
func (s LotSet) Len() int { return len(s.sorted) }

// Has reports whether lot is in s.
func (s LotSet) Has(lot int) bool {
	_, found := slices.BinarySearch(s.sorted, int32(lot))
	return found
}

// Below reports whether every lot in s is less than limit.
func (s LotSet) Below(limit int) bool {
	return len(s.sorted) == 0 || int(s.sorted[len(s.sorted)-1]) < limit
}

// Equal reports whether s and other hold the same lots.
func (s LotSet) Equal(other LotSet) bool { return slices.Equal(s.sorted, other.sorted) }

// At returns the lot at position i in rising order.
func (s LotSet) At(i int) int { return int(s.sorted[i]) }

// All yields the lots in rising order.
func (s LotSet) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for _, lot := range s.sorted {
			if !yield(int(lot)) {
				return
			}
		}
	}
}

// Union returns the lots that are in s or in other.
func (s LotSet) Union(other LotSet) LotSet {
	a, b := s.sorted, other.sorted
	if len(a) < len(b) {
		a, b = b, a
	}
	if len(b) == 0 {
		return LotSet{a}
	}
	sorted := make([]int32, 0, len(a)+len(b))
	for _, lot := range b {
		before, found := seek(a, lot)
		if sorted, a = append(append(sorted, a[:before]...), lot), a[before:]; found {
			a = a[1:]
		}
	}
	return LotSet{append(sorted, a...)}
}

// seek is a binary search that is quick if lot comes first, as it does in a walk
// over two sets that are nearly the same.
func seek(sorted []int32, lot int32) (at int, found bool) {
	if len(sorted) == 0 || sorted[0] >= lot {
		return 0, len(sorted) > 0 && sorted[0] == lot
	}
	return slices.BinarySearch(sorted, lot)
}

// Intersect returns the lots of s that are in other.
func (s LotSet) Intersect(other LotSet) LotSet { return s.filter(other, true) }

// Without returns the lots of s that are not in other.
func (s LotSet) Without(other LotSet) LotSet { return s.filter(other, false) }

func (s LotSet) filter(other LotSet, inOther bool) (kept LotSet) {
	rest := other.sorted
	if len(rest) == 0 && !inOther {
		return s
	}
	for _, lot := range s.sorted {
		before, found := seek(rest, lot)
		if rest = rest[before:]; found {
			rest = rest[1:]
		}
		if found == inOther {
			kept.sorted = append(kept.sorted, lot)
		}
	}
	return kept
}

// MarshalBinary implements [encoding.BinaryMarshaler].
func (s LotSet) MarshalBinary() ([]byte, error) {
	data, next := []byte{}, int32(0)
	for _, lot := range s.sorted {
		data, next = binary.AppendUvarint(data, uint64(lot-next)), lot+1
	}
	return data, nil
}

// UnmarshalBinary implements [encoding.BinaryUnmarshaler].
func (s *LotSet) UnmarshalBinary(data []byte) error {
	s.sorted = nil
	for next := uint64(0); len(data) > 0; {
		gap, n := binary.Uvarint(data)
		if n <= 0 || gap >= MaxLots-next {
			return errors.New("malformed set of lots")
		}
		s.sorted = append(s.sorted, int32(next+gap))
		next, data = next+gap+1, data[n:]
	}
	return nil
}

package dest

import (
	"slices"
	"sort"
	"sync"
)

// A rangeSet is some bytes of the contents. The zero value is empty, and safe for concurrent use.
type rangeSet struct {
	mu     sync.Mutex
	ranges []Range // in order, and with gaps between them
}

func endOf(r Range) int64 { return r.Off + r.Length }

func (s *rangeSet) add(r Range) {
	s.mu.Lock()
	defer s.mu.Unlock()
	from := sort.Search(len(s.ranges), func(at int) bool { return endOf(s.ranges[at]) >= r.Off })
	to := sort.Search(len(s.ranges), func(at int) bool { return s.ranges[at].Off > endOf(r) })
	if from < to {
		off := min(r.Off, s.ranges[from].Off)
		r = Range{Off: off, Length: max(endOf(r), endOf(s.ranges[to-1])) - off}
	}
	s.ranges = slices.Replace(s.ranges, from, to, r)
}

// gaps returns the parts of r that s lacks.
func (s *rangeSet) gaps(r Range) (gaps []Range) {
	s.mu.Lock()
	defer s.mu.Unlock()
	off := r.Off
	for _, has := range s.ranges[sort.Search(len(s.ranges), func(at int) bool { return endOf(s.ranges[at]) > r.Off }):] {
		if has.Off >= endOf(r) {
			break
		} else if has.Off > off {
			gaps = append(gaps, Range{Off: off, Length: has.Off - off})
		}
		off = endOf(has)
	}
	if off < endOf(r) {
		gaps = append(gaps, Range{Off: off, Length: endOf(r) - off})
	}
	return gaps
}

// lacks returns how many bytes of r are not in s.
func (s *rangeSet) lacks(r Range) (bytes int64) {
	for _, gap := range s.gaps(r) {
		bytes += gap.Length
	}
	return bytes
}

func (s *rangeSet) covers(r Range) bool  { return len(s.gaps(r)) == 0 }
func (s *rangeSet) touches(r Range) bool { return !slices.Contains(s.gaps(r), r) }

// rangeOf returns where entry i lies in the contents.
func (s *shape) rangeOf(i int) Range {
	size := s.listing.Entries[i].Size
	return Range{Off: s.layout[i] - size, Length: size}
}

// rangeIn returns where p lies in the contents, if it stands at off in entry i.
func (s *shape) rangeIn(i int, p []byte, off int64) Range {
	return Range{Off: s.rangeOf(i).Off + off, Length: int64(len(p))}
}

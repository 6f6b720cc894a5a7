package listing

import (
	"slices"
	"sort"
	"sync"
)

// A RangeSet is some bytes of the contents. The zero value is empty, and safe for concurrent use.
type RangeSet struct {
	mu     sync.Mutex
	ranges []Range // in order, and with gaps between them
}

// End returns the offset just past r.
func (r Range) End() int64 { return r.Off + r.Length }

// Add adds the bytes of r.
func (s *RangeSet) Add(r Range) {
	s.mu.Lock()
	defer s.mu.Unlock()
	from := sort.Search(len(s.ranges), func(at int) bool { return s.ranges[at].End() >= r.Off })
	to := sort.Search(len(s.ranges), func(at int) bool { return s.ranges[at].Off > r.End() })
	if from < to {
		off := min(r.Off, s.ranges[from].Off)
		r = Range{Off: off, Length: max(r.End(), s.ranges[to-1].End()) - off}
	}
	s.ranges = slices.Replace(s.ranges, from, to, r)
}

// Gaps returns the parts of r that s lacks.
func (s *RangeSet) Gaps(r Range) (gaps []Range) {
	s.mu.Lock()
	defer s.mu.Unlock()
	off := r.Off
	for _, has := range s.ranges[sort.Search(len(s.ranges), func(at int) bool { return s.ranges[at].End() > r.Off }):] {
		if has.Off >= r.End() {
			break
		} else if has.Off > off {
			gaps = append(gaps, Range{Off: off, Length: has.Off - off})
		}
		off = has.End()
	}
	if off < r.End() {
		gaps = append(gaps, Range{Off: off, Length: r.End() - off})
	}
	return gaps
}

// Lacks returns how many bytes of r are not in s.
func (s *RangeSet) Lacks(r Range) (bytes int64) {
	for _, gap := range s.Gaps(r) {
		bytes += gap.Length
	}
	return bytes
}

// Covers reports whether s has all of r.
func (s *RangeSet) Covers(r Range) bool { return len(s.Gaps(r)) == 0 }

// Touches reports whether s has some of r.
func (s *RangeSet) Touches(r Range) bool { return !slices.Contains(s.Gaps(r), r) }

// All returns the ranges of s, in order.
func (s *RangeSet) All() []Range {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.ranges)
}

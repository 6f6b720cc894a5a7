package listing

import (
	"slices"
	"sort"

	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/printable"
)

// A Selection is the part of a package that a recipient wants. The zero
// Selection is everything.
type Selection struct {
	picked []byte  // 1 for each wanted entry
	ranges []Range // the wanted contents, in order and not touching
}

// Select picks the entries that match any of the patterns (see [Pattern]),
// everything inside them, and the folders that lead to them. No patterns pick
// everything. The package itself matches only if nothing in it does. A pattern that matches nothing is an error of class
// [fault.Usage]. Entries, given by index, are picked as if they matched.
func (l *Listing) Select(patterns []string, entries ...int) (Selection, error) {
	if len(patterns) == 0 && len(entries) == 0 {
		return Selection{}, nil
	}
	picked, err := l.match(patterns)
	if err != nil {
		return Selection{}, err
	}
	for _, i := range entries {
		if i < 0 || i >= len(picked) {
			return Selection{}, fault.Usage.Errorf("the package has no entry %d", i)
		}
		picked[i] = 1
	}
	for i, e := range l.Entries {
		picked[i] |= picked[e.Parent]
	}
	for i, e := range slices.Backward(l.Entries) {
		picked[e.Parent] |= picked[i]
	}
	if !slices.Contains(picked, 0) {
		return Selection{}, nil
	}
	s := Selection{picked: picked}
	var off int64
	for i, e := range l.Entries {
		if s.Has(i) && e.Size > 0 {
			s.add(Range{off, e.Size})
		}
		off += e.Size
	}
	return s, nil
}

func (l *Listing) match(texts []string) ([]byte, error) {
	picked := make([]byte, len(l.Entries))
	typed, patterns, used := make([]Pattern, len(texts)), make([]Pattern, len(texts)), make([]bool, len(texts))
	for j, text := range texts {
		slashed, err := WithSlashes(text)
		if err == nil {
			typed[j], err = ParsePattern(slashed)
		}
		if err != nil {
			return nil, err
		}
		patterns[j] = typed[j].In(l.Name)
	}
	for i := 1; i < len(l.Entries); i++ {
		path := l.Inner(i)
		for j, p := range patterns {
			if p.Matches(path) {
				picked[i], used[j] = 1, true
			}
		}
	}
	for j, p := range typed {
		if used[j] { // files are often named after their package
			continue
		} else if p.dotted && len(l.Entries) > 1 || !p.Matches(l.Name) {
			return nil, fault.Usage.Errorf("nothing in the package matches \"%s\"", printable.Text(texts[j]))
		}
		picked[0] = 1
	}
	return picked, nil
}

func (s *Selection) add(r Range) {
	if n := len(s.ranges); n > 0 && s.ranges[n-1].Off+s.ranges[n-1].Length == r.Off {
		s.ranges[n-1].Length += r.Length
		return
	}
	s.ranges = append(s.ranges, r)
}

// All reports whether the whole package is wanted.
func (s Selection) All() bool { return s.picked == nil }

// Has reports whether entry i is wanted.
func (s Selection) Has(i int) bool { return s.All() || s.picked[i] != 0 }

// Wants reports whether any of these bytes of the contents is wanted.
func (s Selection) Wants(off, length int64) bool {
	r, ok := s.firstEndingAfter(off)
	return s.All() || ok && length > 0 && r.Off < off+length
}

// Covers reports whether all of these bytes of the contents are wanted.
func (s Selection) Covers(off, length int64) bool {
	r, ok := s.firstEndingAfter(off)
	return s.All() || ok && r.Off <= off && off+length <= r.Off+r.Length
}

func (s Selection) firstEndingAfter(off int64) (Range, bool) {
	i := sort.Search(len(s.ranges), func(i int) bool { return s.ranges[i].Off+s.ranges[i].Length > off })
	if i == len(s.ranges) {
		return Range{}, false
	}
	return s.ranges[i], true
}

// Bytes adds up the sizes of the wanted files of l, the listing that s is from.
func (s Selection) Bytes(l *Listing) int64 {
	if s.All() {
		return l.ContentBytes()
	}
	var total int64
	for _, r := range s.ranges {
		total += r.Length
	}
	return total
}

// Hash is equal for two selections of a listing when they pick the same entries.
func (s Selection) Hash() digest.Hash { return digest.Sum("selection", s.picked) }

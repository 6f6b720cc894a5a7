package patch

import (
	"bytes"
	"cmp"
	"math/bits"
	"slices"
	"sort"
)

const (
	// maxLengths bounds the cells of different lengths that are tried for one anchor.
	maxLengths = 4
	// Where bytes are new, the search goes over one cell's length and then skips this many. Any
	// longer run that a lender has is still found, and is then followed back to its start.
	skippedCells = 3
	// missFactor bounds the bytes that are tagged in vain, as a multiple of those that are searched.
	missFactor = 4
	// leastFilterWords fit a core's cache, and so spare look-ups at no cost.
	leastFilterWords = 1 << 15
)

// A placed is a cell with its place.
type placed struct {
	Cell
	lender int32
	off    int64
}

// A match says that the version has the bytes of the cells from first to last, at an offset.
type match struct {
	at          int64
	first, last int
}

// A matcher finds lenders' cells in new bytes, at any offset. It is safe for concurrent use.
type matcher struct {
	tagger   *Tagger
	cells    []placed // by lender and offset
	byAnchor []int32  // those that have one, by anchor, length and tag
	anchors  []uint64 // a bit for the low part of each
	longest  int
}

func compareCells(a, b *Cell) int {
	return cmp.Or(cmp.Compare(a.Anchor, b.Anchor), cmp.Compare(b.Length, a.Length), bytes.Compare(a.Tag[:], b.Tag[:]))
}

func newMatcher(t *Tagger, cells []placed) *matcher {
	m := &matcher{tagger: t, cells: cells, anchors: make([]uint64, max(1<<bits.Len(uint(len(cells)/2)), leastFilterWords)), longest: 1}
	for i, c := range cells {
		if m.longest = max(m.longest, int(c.Length)); c.Length >= anchorBytes {
			m.byAnchor = append(m.byAnchor, int32(i))
			m.anchors[int(c.Anchor/64)&(len(m.anchors)-1)] |= 1 << (c.Anchor % 64)
		}
	}
	slices.SortFunc(m.byAnchor, func(a, b int32) int { return cmp.Or(compareCells(&cells[a].Cell, &cells[b].Cell), int(a-b)) })
	return m
}

// A search is one pass over some bytes.
type search struct {
	*matcher
	data   []byte
	budget int // of bytes to tag in vain
}

// find returns the matches that begin in data[:end], which stands at base. They are in order, and don't overlap.
func (m *matcher) find(data []byte, end int, base int64) (found []match) {
	s := search{m, data, missFactor * len(data)}
	for done := 0; done < end; {
		at, cell, ok := s.seek(done, end)
		if !ok {
			break
		}
		run, to := match{first: cell, last: cell}, at+int(m.cells[cell].Length)
		for run.first > 0 && at-int(m.cells[run.first-1].Length) >= done && s.is(run.first-1, at-int(m.cells[run.first-1].Length)) {
			run.first--
			at -= int(m.cells[run.first].Length)
		}
		for to < end && run.last+1 < len(m.cells) && s.is(run.last+1, to) {
			run.last++
			to += int(m.cells[run.last].Length)
		}
		run.at, done = base+int64(at), to
		found = append(found, run)
	}
	return found
}

// is reports whether the bytes at an offset are those of a cell.
func (s *search) is(cell, at int) bool {
	c, data := &s.cells[cell], s.data[at:]
	return int(c.Length) <= len(data) && (c.Length < anchorBytes || s.tagger.anchor(data) == c.Anchor) && s.tagger.tag(data[:c.Length]) == c.Tag
}

// seek returns a cell that begins between two offsets.
func (s *search) seek(from, end int) (at, cell int, ok bool) {
	end = min(end, len(s.data)-anchorBytes+1)
	for span := 2 * s.longest; from < end; from, span = from+span+skippedCells*s.longest, s.longest {
		if at, cell, ok = s.roll(from, min(from+span, end)); ok {
			return at, cell, true
		}
		if next := from + span + skippedCells*s.longest; next >= end && from+span < end { // so that the last bytes are searched too
			return s.roll(max(from+span, end-s.longest), end)
		}
	}
	return 0, 0, false
}

func (s *search) roll(from, to int) (at, cell int, ok bool) {
	t, anchors, mask := *s.tagger, s.anchors, len(s.anchors)-1
	missed, anyMissed := uint32(0), false // a run of equal bytes is tried once
	for at = from; at < to; at++ {
		anchor := t.anchor(s.data[at : at+anchorBytes])
		if anchors[int(anchor/64)&mask]&(1<<(anchor%64)) == 0 || anyMissed && anchor == missed {
			continue
		}
		if cell, ok = s.lookUp(anchor, s.data[at:]); ok {
			return at, cell, true
		}
		missed, anyMissed = anchor, true
	}
	return 0, 0, false
}

// lookUp returns a cell with which data begins.
func (s *search) lookUp(anchor uint32, data []byte) (cell int, ok bool) {
	want := Cell{Anchor: anchor, Length: int32(min(len(data), s.longest))}
	first := func() *placed {
		at := sort.Search(len(s.byAnchor), func(i int) bool { return compareCells(&s.cells[s.byAnchor[i]].Cell, &want) >= 0 })
		if at == len(s.byAnchor) {
			return nil
		}
		cell = int(s.byAnchor[at])
		return &s.cells[cell]
	}
	for range maxLengths {
		c := first()
		if c == nil || c.Anchor != anchor || s.budget <= 0 {
			break
		}
		want.Length, want.Tag = c.Length, s.tagger.tag(data[:c.Length])
		if c = first(); c != nil && c.Cell == want {
			return cell, true
		}
		s.budget -= int(want.Length)
		want.Length, want.Tag = want.Length-1, [16]byte{}
	}
	return 0, false
}

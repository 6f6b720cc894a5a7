package patch

import (
	"cmp"
	"math/bits"
	"slices"

	"baton/internal/core/crypt"
	"baton/internal/core/geometry"
	"baton/internal/core/opening"
)

const (
	// After fullSearchPieces pieces of new bytes in a row, only one in sparseEvery piece-sized stretches is searched
	// at every offset. That still finds any longer run of shared pieces, and misses at most its first few.
	fullSearchPieces, sparseEvery = 256, 4
	// mostTries bounds the false candidates whose sum is computed within one piece's length.
	mostTries = 16
	// leastFilterWords is the filter's smallest size. That much fits a core's cache, and so saves look-ups at no
	// cost.
	leastFilterWords = 1 << 15
)

// A Base is an earlier version, as its sender knows it.
type Base struct {
	Geometry geometry.Geometry
	Key      crypt.Key
	Index    Index // a piece that may not be shared has a zero print
}

// A Match says that a version seems to have all the bytes of one of the base's pieces.
type Match struct {
	At     int64 // in the version's contents
	Length int
	Piece  int
}

// Confirms reports whether data are truly the bytes of m's piece. It is safe for concurrent use.
func (b Base) Confirms(m Match, data []byte) bool {
	if short := b.Geometry.PieceBytes - len(data); short > 0 {
		data = slices.Concat(data, make([]byte, short))
	}
	return b.Key.Nonce(data, m.Piece) == b.Index.At(m.Piece).Nonce
}

// Extents returns the extents of a version of so many bytes, from its confirmed matches in order.
func (b Base) Extents(matches []Match, bytes int64) (extents []Extent) {
	var end, carried int64
	add := func(e Extent) {
		if n := len(extents) - 1; n >= 0 && extents[n].Shared == e.Shared && extents[n].Off+extents[n].Length == e.Off {
			extents[n].Length += e.Length
		} else if e.Length > 0 {
			extents = append(extents, e)
		}
		if end += e.Length; !e.Shared {
			carried += e.Length
		}
	}
	for _, m := range matches {
		add(Extent{Off: carried, Length: m.At - end})
		add(Extent{Shared: true, Off: b.Geometry.Span(m.Piece).Offset, Length: int64(m.Length)})
	}
	add(Extent{Off: carried, Length: bytes - end})
	return extents
}

// A Search finds the base's pieces in one pass over a version, at any offset. Only whole pieces
// count, since a piece's key opens all of it, and nobody may gain bytes that the version has cut.
type Search struct {
	Base
	anchored []anchored // by anchor: the full pieces whose anchor no other has
	filter   []uint64   // a bit for the low part of each anchor

	at     int64 // everything before this offset has been searched
	next   int   // the piece that is there if nothing has moved since the last match
	missed int   // how many piece lengths have passed since the last match
}

type anchored struct {
	anchor uint64
	piece  int
}

// NewSearch returns a search that begins at the start of the version.
func NewSearch(b Base) *Search {
	g := b.Geometry
	s := &Search{Base: b, next: g.ListingPieces(), filter: make([]uint64, max(1<<bits.Len(uint(g.Pieces()/2)), leastFilterWords))}
	var all []anchored
	for piece := g.ListingPieces(); piece < g.Pieces(); piece++ {
		if one := b.Index.At(piece); one != (Print{}) && g.Span(piece).Length == g.PieceBytes {
			all = append(all, anchored{one.Anchor, piece})
		}
	}
	slices.SortFunc(all, func(a, b anchored) int { return cmp.Compare(a.anchor, b.anchor) })
	for i, a := range all {
		if (i == 0 || all[i-1].anchor != a.anchor) && (i == len(all)-1 || all[i+1].anchor != a.anchor) {
			s.anchored = append(s.anchored, a)
			s.filter[int(a.anchor/64)&(len(s.filter)-1)] |= 1 << (a.anchor % 64)
		}
	}
	return s
}

// Overlap returns how many bytes from the end of one call of [Search.See] must be repeated at the start of the next.
func (s *Search) Overlap() int { return 2 * s.Geometry.PieceBytes }

// See takes the version's next bytes, which begin at start, and returns the matches that it has found, in order.
func (s *Search) See(data []byte, start int64, last bool) (found []Match) {
	end := start + int64(len(data))
	for s.at < end && (last || end-s.at >= int64(s.Overlap())) {
		rest := data[s.at-start:]
		skipped, piece, ok := 0, s.next, s.begins(rest, s.next)
		if !ok && (s.missed < fullSearchPieces || s.missed%sparseEvery == 0) {
			skipped, piece, ok = s.roll(rest)
		}
		if !ok {
			s.at, s.next, s.missed = s.at+int64(s.Geometry.PieceBytes), s.next+1, s.missed+1
			continue
		}
		m := Match{s.at + int64(skipped), s.Geometry.Span(piece).Length, piece}
		found, s.at, s.next, s.missed = append(found, m), m.At+int64(m.Length), piece+1, 0
	}
	return found
}

// begins reports whether data seems to begin with a piece.
func (s *Search) begins(data []byte, piece int) bool {
	length := s.Geometry.Span(piece).Length
	return length > 0 && length <= len(data) && opening.PieceSum(data[:length]) == s.Index.At(piece).Sum
}

// roll looks for a piece that begins within one piece's length of the start of data.
func (s *Search) roll(data []byte) (at, piece int, ok bool) {
	size, filter, mask := s.Geometry.PieceBytes, s.filter, len(s.filter)-1
	var tried []uint64
	for at := range min(size, len(data)-size+1) {
		here := anchor(data[at+size/2:])
		if filter[int(here/64)&mask]&(1<<(here%64)) == 0 || slices.Contains(tried, here) {
			continue
		}
		i, known := slices.BinarySearchFunc(s.anchored, here, func(a anchored, anchor uint64) int { return cmp.Compare(a.anchor, anchor) })
		if !known {
			continue
		} else if s.begins(data[at:], s.anchored[i].piece) {
			return at, s.anchored[i].piece, true
		} else if tried = append(tried, here); len(tried) == mostTries {
			break
		}
	}
	return 0, 0, false
}

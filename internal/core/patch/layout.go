package patch

import (
	"cmp"
	"iter"
	"slices"

	"baton/internal/core/geometry"
	"baton/internal/core/listing"
)

// A Layout finds the source of each byte of a version. A source is the base's contents, or the patch's new bytes.
type Layout struct {
	extents  []Extent
	ends     listing.Layout
	NewBytes int64
}

// NewLayout returns the layout of a version with these extents.
func NewLayout(extents []Extent) Layout {
	y := Layout{extents: extents, ends: make(listing.Layout, len(extents))}
	var end int64
	for i, e := range extents {
		if end += e.Length; !e.Shared {
			y.NewBytes += e.Length
		}
		y.ends[i] = end
	}
	return y
}

// A Part is some bytes of a version that lie together in one source.
type Part struct {
	listing.Range // in the source
	Shared        bool
	At            int64 // in the version's contents
}

// Parts cuts a range of the version's contents at the ends of its extents.
func (y Layout) Parts(r listing.Range) iter.Seq[Part] {
	return func(yield func(Part) bool) {
		for span := range y.ends.Spans(r) {
			e := y.extents[span.Entry]
			if !yield(Part{listing.Range{Off: e.Off + span.FileOff, Length: span.To - span.From}, e.Shared, r.Off + span.From}) {
				return
			}
		}
	}
}

// A Map finds the bytes of one source in a version.
type Map struct {
	parts []Part  // by Off
	reach []int64 // for each index, the furthest end of the parts up to it
}

// Map returns where the version has the base's bytes if shared is true, and otherwise where it has the new bytes.
func (y Layout) Map(shared bool) (m Map) {
	for i, e := range y.extents {
		if e.Shared == shared {
			m.parts = append(m.parts, Part{listing.Range{Off: e.Off, Length: e.Length}, shared, y.ends[i] - e.Length})
		}
	}
	slices.SortFunc(m.parts, func(a, b Part) int { return cmp.Compare(a.Off, b.Off) })
	var reach int64
	for _, part := range m.parts {
		reach = max(reach, part.Off+part.Length)
		m.reach = append(m.reach, reach)
	}
	return m
}

// Identity returns the map of a base of so many bytes onto itself.
func Identity(bytes int64) Map { return NewLayout([]Extent{{Shared: true, Length: bytes}}).Map(true) }

// Within yields the parts that lie in a range of the source, cut to it, by rising offset. They may overlap.
func (m Map) Within(r listing.Range) iter.Seq[Part] {
	return func(yield func(Part) bool) {
		end := r.Off + r.Length
		for i, _ := slices.BinarySearch(m.reach, r.Off+1); i < len(m.parts) && m.parts[i].Off < end; i++ {
			part := m.parts[i]
			from, to := max(part.Off, r.Off), min(part.Off+part.Length, end)
			if from < to && !yield(Part{listing.Range{Off: from, Length: to - from}, part.Shared, part.At + from - part.Off}) {
				return
			}
		}
	}
}

// Pieces yields, in order and once each, the pieces of the source that hold any of the bytes.
func (m Map) Pieces(g geometry.Geometry) iter.Seq[int] {
	return func(yield func(int) bool) {
		var done int64
		for _, part := range m.parts {
			from := max(part.Off, done)
			for index := range PiecesOf(g, listing.Range{Off: from, Length: part.Off + part.Length - from}) {
				if done = g.Span(index).Offset + int64(g.PieceBytes); !yield(index) {
					return
				}
			}
		}
	}
}

// fits reports whether a source with this geometry has all the bytes.
func (m Map) fits(g geometry.Geometry) bool {
	return len(m.reach) == 0 || m.reach[len(m.reach)-1] <= g.ContentBytes
}

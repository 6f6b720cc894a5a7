// Package patch describes a version of a package by what earlier deliveries hold already.
//
// A patch is a delivery like any other. Its listing names all of the version's files, and its
// contents are a [Recipe] and then only the bytes that are new. The recipe borrows the others from
// lenders, with the keys of just those pieces. journal/second-version.md gives the reasons.
package patch

import (
	"errors"
	"iter"
	"sort"

	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/geometry"
	"baton/internal/core/listing"
	"baton/internal/core/merkle"
	"baton/internal/core/statement"
)

// Own is the [Extent.Source] of the bytes that a patch carries itself.
const Own = 0

// An Extent is a run of a version's contents that lies together in one delivery's.
type Extent struct {
	_      struct{} `cbor:",toarray"`
	Source int      // [Own], or a lender's number from 1
	Off    int64    // in the source's contents; for Own, counted from the recipe's end
	Length int64
}

// A Recipe says where each byte of a version is, and what it must be.
type Recipe struct {
	BlockBytes int64                   `cbor:"1,keyasint"`
	Hashes     []byte                  `cbor:"2,keyasint"` // of the [Blocks], end to end
	Lenders    codec.List[delivery.ID] `cbor:"3,keyasint"`
	Extents    []Extent                `cbor:"4,keyasint"` // the contents, in order
	Keys       []byte                  `cbor:"5,keyasint"` // see [Patch.Keys]
}

// A Patch is a checked recipe with its listing. It is safe for concurrent use.
type Patch struct {
	Recipe
	Blocks
	Encoded []byte // the recipe

	ends    listing.Layout // of the extents
	own     []Extent       // those that it carries, with Off in the version's contents
	ownEnds listing.Layout
}

// Contents are a package's files, end to end.
type Contents interface {
	ReadAt(p []byte, off int64) error
}

// Pointer returns what a listing says of an encoded recipe.
func Pointer(encoded []byte) listing.Recipe {
	return listing.Recipe{Bytes: int64(len(encoded)), Hash: merkle.Piece(encoded)}
}

// Open checks a recipe that anyone may have written against the listing that points to it.
// Its errors are of class [fault.Integrity].
func Open(l *listing.Listing, encoded []byte) (*Patch, error) {
	r, err := codec.Decode[Recipe](encoded)
	if Pointer(encoded) != l.Recipe {
		err = errors.New("it is not the one that the listing names")
	}
	p := &Patch{Recipe: r, Encoded: encoded}
	if err == nil {
		err = p.lay(l)
	}
	if err != nil {
		return nil, fault.Integrity.Errorf("the sender's recipe for this version is not valid: %w", err)
	}
	return p, nil
}

func (p *Patch) lay(l *listing.Listing) error {
	if p.BlockBytes < leastBlockBytes || p.BlockBytes > mostBlockBytes || len(p.Lenders) > statement.MaxLenders {
		return errors.New("it lies outside the format's limits")
	}
	if p.Blocks = newBlocks(l, p.BlockBytes, p.Hashes); len(p.Hashes) != p.hashBytes() {
		return errors.New("its hashes don't fit the files")
	}
	at, carried, total := int64(0), int64(0), l.ContentBytes()
	p.ends, p.ownEnds = make(listing.Layout, len(p.Extents)), listing.Layout{}
	for i, e := range p.Extents {
		if e.Source < Own || e.Source > len(p.Lenders) || e.Length < 1 || e.Length > total-at ||
			e.Off < 0 || e.Off > geometry.MaxContentBytes || e.Source == Own && e.Off != carried {
			return errors.New("one of its extents lies outside the files")
		}
		if e.Source == Own {
			carried += e.Length
			p.own, p.ownEnds = append(p.own, Extent{Off: at, Length: e.Length}), append(p.ownEnds, carried)
		}
		at += e.Length
		p.ends[i] = at
	}
	if at != total {
		return errors.New("it leaves out some of the files")
	}
	return nil
}

// NewBytes returns how much of the version the patch carries itself.
func (p *Patch) NewBytes() int64 {
	if len(p.ownEnds) == 0 {
		return 0
	}
	return p.ownEnds[len(p.ownEnds)-1]
}

// CarriedBytes returns the size of the patch's own contents.
func (p *Patch) CarriedBytes() int64 { return int64(len(p.Encoded)) + p.NewBytes() }

// A Part is where some bytes of a version are held.
type Part struct {
	Source int   // as in an [Extent]
	Off    int64 // in the source's contents, also for [Own]
	At     int64 // in the version's contents
	Length int64
}

// Parts cuts a range of the version's contents at the ends of its extents.
func (p *Patch) Parts(r listing.Range) iter.Seq[Part] {
	return func(yield func(Part) bool) {
		for span := range p.ends.Spans(r) {
			e := p.Extents[span.Entry]
			part := Part{Source: e.Source, Off: e.Off + span.FileOff, At: r.Off + span.From, Length: span.To - span.From}
			if e.Source == Own {
				part.Off += int64(len(p.Encoded))
			}
			if !yield(part) {
				return
			}
		}
	}
}

// Carried returns the patch's own contents, given the version's.
func (p *Patch) Carried(version Contents) Contents { return carried{p, version} }

type carried struct {
	patch   *Patch
	version Contents
}

func (c carried) ReadAt(p []byte, off int64) error {
	recipe := c.patch.Encoded
	if off < int64(len(recipe)) {
		n := copy(p, recipe[off:])
		p, off = p[n:], off+int64(n)
	}
	for span := range c.patch.ownEnds.Spans(listing.Range{Off: off - int64(len(recipe)), Length: int64(len(p))}) {
		if err := c.version.ReadAt(p[span.From:span.To], c.patch.own[span.Entry].Off+span.FileOff); err != nil {
			return err
		}
	}
	return nil
}

// CarriedLayout cuts the patch's own contents where the recipe, an extent or a file ends.
func (p *Patch) CarriedLayout() listing.Layout {
	ends := listing.Layout{int64(len(p.Encoded))}
	for _, e := range p.own {
		start := ends[len(ends)-1]
		for span := range p.files.Spans(listing.Range{Off: e.Off, Length: e.Length}) {
			ends = append(ends, start+span.To)
		}
	}
	return ends
}

// A Map finds the bytes of one source in a version.
type Map struct {
	parts []Part  // by Off
	reach []int64 // the furthest end of those up to each
}

// Map returns where the bytes of a source go.
func (p *Patch) Map(source int) (m Map) {
	for part := range p.Parts(listing.Range{Length: p.Bytes()}) {
		if part.Source == source {
			m.parts = append(m.parts, part)
		}
	}
	sort.Slice(m.parts, func(a, b int) bool { return m.parts[a].Off < m.parts[b].Off })
	var reach int64
	for _, part := range m.parts {
		reach = max(reach, part.Off+part.Length)
		m.reach = append(m.reach, reach)
	}
	return m
}

// Identity is the map of a delivery that is no patch, and has so many bytes.
func Identity(bytes int64) Map { return Map{[]Part{{Length: bytes}}, []int64{bytes}} }

// Within yields the parts that lie in a range of the source, cut to it, by rising offset. They may overlap.
func (m Map) Within(r listing.Range) iter.Seq[Part] {
	return func(yield func(Part) bool) {
		end := r.Off + r.Length
		for i := sort.Search(len(m.reach), func(i int) bool { return m.reach[i] > r.Off }); i < len(m.parts) && m.parts[i].Off < end; i++ {
			part := m.parts[i]
			from, to := max(part.Off, r.Off), min(part.Off+part.Length, end)
			if from < to && !yield(Part{part.Source, from, part.At + from - part.Off, to - from}) {
				return
			}
		}
	}
}

// Pieces yields, in order and once each, the pieces of the source that hold any of the bytes.
func (m Map) Pieces(g geometry.Geometry) iter.Seq[int] {
	return func(yield func(int) bool) {
		next := 0
		for _, part := range m.parts {
			first, last := PiecesOf(g, part)
			for next = max(next, first); next <= last; next++ {
				if !yield(next) {
					return
				}
			}
		}
	}
}

// Fits reports whether a source with this geometry has all the bytes.
func (m Map) Fits(g geometry.Geometry) bool {
	return len(m.reach) == 0 || m.reach[len(m.reach)-1] <= g.ContentBytes
}

// PiecesOf returns the first and the last of its source's pieces that hold a part.
func PiecesOf(g geometry.Geometry, part Part) (first, last int) {
	at := func(off int64) int { return g.ListingPieces() + int(off/int64(g.PieceBytes)) }
	return at(part.Off), at(part.Off + part.Length - 1)
}

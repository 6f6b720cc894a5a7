package patch

import (
	"slices"

	"baton/internal/core/codec"
	"baton/internal/core/crypt"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/geometry"
	"baton/internal/core/listing"
)

const (
	// chunkBytes are read and searched at a time. The start of the next chunk is read with each.
	chunkBytes = 8 << 20
	// Borrowing part of a piece shuts out later recipients, so it must save this share of the package, and this much.
	leastSavedShare, leastSavedBytes = 400, 256 << 10
	// maxExtents is what a decoder takes.
	maxExtents = 1 << 21
)

// A Lender is an earlier delivery whose pieces a patch may borrow.
type Lender struct {
	ID       delivery.ID
	Geometry geometry.Geometry
	Key      crypt.Key
	LotRoots []digest.Hash
	Index    []byte          // see [Row.Append]
	Sound    delivery.LotSet // the lots that have all their copies
	// NamesAll says that it names all of the patch's recipients. Only then may they get the key
	// of a piece that also holds bytes which the new version lacks.
	NamesAll bool
}

// A Planner works out a patch from one read of a version.
type Planner struct {
	listing listing.Listing
	lenders []Lender
	matcher *matcher
	blocks  Blocks
	chunks  []int // the first block of each, and then the count
	matches [][]match
}

// NewPlanner takes the lenders' indexes from them. It returns nil if those offer nothing.
func NewPlanner(t *Tagger, l *listing.Listing, lenders []Lender) *Planner {
	var cells []placed
	for i, lender := range lenders {
		cells, lenders[i].Index = lender.appendCells(cells, i), nil
	}
	if len(cells) == 0 {
		return nil
	}
	p := &Planner{listing: *l, lenders: lenders, matcher: newMatcher(t, cells), blocks: newBlocks(l, blockBytesFor(l.ContentBytes()), nil)}
	p.blocks.hashes = make([]byte, p.blocks.hashBytes())
	for n, next := 0, int64(0); n < p.blocks.Count(); n++ {
		if off := p.blocks.Block(n).Off; off >= next {
			p.chunks, next = append(p.chunks, n), off+chunkBytes
		}
	}
	p.matches, p.chunks = make([][]match, len(p.chunks)), append(p.chunks, p.blocks.Count())
	return p
}

// Chunks returns how many times [Planner.See] is to be called.
func (p *Planner) Chunks() int { return len(p.matches) }

// Chunk returns what to read for the nth, and how much of that is its own.
func (p *Planner) Chunk(n int) (read listing.Range, own int64) {
	first, last := p.blocks.Block(p.chunks[n]), p.blocks.Block(p.chunks[n+1]-1)
	own = last.Off + last.Length - first.Off
	return listing.Range{Off: first.Off, Length: min(own+int64(p.matcher.longest), p.blocks.Bytes()-first.Off)}, own
}

// See takes the bytes of the nth chunk. Calls for different chunks may overlap.
func (p *Planner) See(n int, data []byte) {
	read, own := p.Chunk(n)
	for block := p.chunks[n]; block < p.chunks[n+1]; block++ {
		b := p.blocks.Block(block)
		p.blocks.set(block, data[b.Off-read.Off:][:b.Length])
	}
	p.matches[n] = p.matcher.find(data, int(own), read.Off)
}

// A Loan is what a patch takes from one lender.
type Loan struct {
	Lender int             // its place among the planner's
	Lots   delivery.LotSet // that hold the pieces
	Partly bool            // some of those also hold bytes that the version lacks
}

// A Plan is a patch, and what its sender must know of it.
type Plan struct {
	*Patch
	Loans    []Loan // one for each of its lenders
	Withheld int64  // bytes that it carries only because a lender does not name all recipients
}

// Plan returns the patch, once every chunk is seen, or none if that would not be worth its recipe.
// Its pieces' keys are sealed under key.
func (p *Planner) Plan(key crypt.Key) (plan Plan, err error) {
	shared := p.sharedCells()
	var partly int64
	p.eachCell(func(cell int, _ int64) {
		if shared[cell] {
			partly += int64(p.matcher.cells[cell].Length)
		}
	})
	worth := partly > max(p.blocks.Bytes()/leastSavedShare, leastSavedBytes)
	r, sources, end := Recipe{BlockBytes: p.blocks.size, Hashes: p.blocks.hashes}, map[int32]int{}, int64(0)
	var lenders []Lender
	var carried int64
	carry := func(to int64) {
		r.add(Extent{Source: Own, Off: carried, Length: to - end})
		carried, end = carried+to-end, to
	}
	p.eachCell(func(cell int, at int64) {
		c := p.matcher.cells[cell]
		lender, to := p.lenders[c.lender], at+int64(c.Length)
		if shared[cell] && worth && !lender.NamesAll {
			plan.Withheld += int64(c.Length)
		}
		if to <= end || shared[cell] && (!worth || !lender.NamesAll) {
			return
		}
		if sources[c.lender] == 0 {
			lenders, r.Lenders, plan.Loans = append(lenders, lender), append(r.Lenders, lender.ID), append(plan.Loans, Loan{Lender: int(c.lender)})
			sources[c.lender] = len(lenders)
		}
		source := sources[c.lender]
		plan.Loans[source-1].Partly = plan.Loans[source-1].Partly || shared[cell]
		carry(max(at, end))
		r.add(Extent{Source: source, Off: c.off + end - at, Length: to - end}) // a chunk's last cell may overlap the next one's first
		end = to
	})
	carry(p.blocks.Bytes())
	if len(r.Extents) > maxExtents {
		return Plan{}, nil
	}
	return p.finish(plan, r, lenders, key)
}

func (p *Planner) finish(plan Plan, r Recipe, lenders []Lender, key crypt.Key) (_ Plan, err error) {
	draft := &Patch{Recipe: r}
	if err := draft.lay(&p.listing); err != nil {
		return Plan{}, err
	}
	r.Keys = draft.sealKeys(lenders, key)
	encoded := codec.Encode(r)
	if len(encoded) > listing.MaxRecipeBytes || int64(len(encoded))+draft.NewBytes() >= draft.Bytes() {
		return Plan{Withheld: plan.Withheld}, nil
	}
	for i, lender := range lenders {
		var lots []int
		for index := range draft.Map(i + 1).Pieces(lender.Geometry) {
			lot, _ := lender.Geometry.Locate(index)
			lots = append(lots, lot)
		}
		plan.Loans[i].Lots = delivery.Lots(lots...)
	}
	p.listing.Recipe = Pointer(encoded)
	plan.Patch, err = Open(&p.listing, encoded)
	return plan, err
}

// eachCell visits the cells that were found, in the order of the version.
func (p *Planner) eachCell(visit func(cell int, at int64)) {
	for _, run := range slices.Concat(p.matches...) {
		for cell, at := run.first, run.at; cell <= run.last; cell++ {
			visit(cell, at)
			at += int64(p.matcher.cells[cell].Length)
		}
	}
}

// sharedCells reports for each cell whether its piece has any that the version lacks.
func (p *Planner) sharedCells() []bool {
	cells := p.matcher.cells
	found, shared := make([]bool, len(cells)), make([]bool, len(cells))
	p.eachCell(func(cell int, _ int64) { found[cell] = true })
	for from, to := 0, 0; from < len(cells); from = to {
		size := int64(p.lenders[cells[from].lender].Geometry.PieceBytes)
		for to < len(cells) && cells[to].lender == cells[from].lender && cells[to].off/size == cells[from].off/size {
			to++
		}
		for cell, lacking := from, slices.Contains(found[from:to], false); cell < to; cell++ {
			shared[cell] = lacking
		}
	}
	return shared
}

// add appends an extent, or lengthens the last.
func (r *Recipe) add(e Extent) {
	if n := len(r.Extents) - 1; n >= 0 && r.Extents[n].Source == e.Source && r.Extents[n].Off+r.Extents[n].Length == e.Off {
		r.Extents[n].Length += e.Length
	} else if e.Length > 0 {
		r.Extents = append(r.Extents, e)
	}
}

package recipient

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"baton/internal/core/fault"
	"baton/internal/core/geometry"
	"baton/internal/core/listing"
	"baton/internal/core/patch"
	"baton/internal/core/printable"
	"baton/internal/engine/download"
	"baton/internal/engine/machine"
	"baton/internal/system/disk"
)

// A patching puts a version together from what is on this machine, what its patch carries, and what
// that borrows. Every block is checked against the recipe, wherever its bytes come from.
type patching struct {
	*reception
	recipe *recipeReader
	patch  *patch.Patch
	ledger *ledger // of blocks
	meter  *meter
	signer *tasks

	changed []byte // 1 for each entry whose bytes are not those of the likeliest earlier copy

	mu    sync.Mutex
	lacks []lack // by block
	own   *scatter
}

// A lack is what the present round fetches of one block.
type lack struct {
	bytes    int32 // that have yet to come
	borrowed bool  // its borrowed bytes are among them, and not only the new ones
	wrong    bool  // they have come, and the block has failed its check
}

func (l lack) wants(source int) bool { return l.bytes > 0 && (l.borrowed || source == patch.Own) }

func (p *patching) close() {
	if p.signer != nil {
		p.signer.stop()
		p.ledger.close()
	}
}

func (p *patching) step(ctx context.Context, job machine.Job) (machine.Event, error) {
	switch job.(type) {
	case download.Prepare:
		if err := p.openDest(ctx); err != nil {
			return nil, err
		}
		p.recipe = newRecipeReader(p.pkg)
		return download.Plan{Fetch: p.recipe.lacking()}, nil
	case download.Commit:
		return p.advance(ctx)
	}
	return p.reception.step(ctx, job)
}

func (p *patching) store(ctx context.Context, index int, sealed []byte) (bool, error) {
	plain, off, err := p.pkg.open(ctx, index, sealed)
	switch {
	case err != nil:
		return false, err
	case p.patch == nil:
		p.recipe.store(plain, off)
		return false, nil
	}
	return false, p.own.store(index, plain, off)
}

// advance follows the arrival of the recipe, and of the patch's own pieces in each round. A second
// round fetches the blocks whole for which a local copy gave wrong bytes.
func (p *patching) advance(ctx context.Context) (_ machine.Event, err error) {
	if p.patch == nil {
		if err := p.begin(ctx); err != nil {
			return nil, err
		}
	}
	for slices.ContainsFunc(p.lacks, func(l lack) bool { return l != lack{} }) {
		if p.released() {
			return nil, ended(p.record)
		}
		if p.own == nil {
			if p.own = p.scatter(patch.Own); p.own.pieces(p.geometry).Len() > 0 {
				return download.Plan{Fetch: p.own.pieces(p.geometry)}, nil
			}
		}
		if err := p.borrow(ctx); err != nil {
			return nil, err
		}
		if err := p.nextRound(); err != nil {
			return nil, err
		}
	}
	if p.meter != nil {
		p.signer.stop()
		p.meter.finish()
	}
	return download.Committed{}, p.commit(ctx)
}

func (p *patching) begin(ctx context.Context) (err error) {
	if p.patch, err = p.recipe.open(); err != nil {
		return err
	} else if !slices.Equal(p.patch.Lenders, p.record.Lenders()) || p.patch.Bytes() != p.record.Bytes() {
		return errLenders
	}
	p.changed = make([]byte, len(p.pkg.listing.Entries))
	copy(p.changed, p.pkg.memo.Changed(p.dest.Path()))
	if err := p.keepWhatIsRight(ctx); err != nil {
		return err
	}
	if !p.dest.Existing() {
		if err := p.takeWhatIsHere(ctx); err != nil {
			return err
		}
	}
	if len(p.earlier) > 0 {
		_ = p.pkg.memo.KeepChanged(p.dest.Path(), p.changed) // at worst a rerun names fewer
	}
	return nil
}

func (p *patching) nextRound() error {
	p.own = nil
	for n, l := range p.lacks {
		switch block := p.patch.Block(n); {
		case l.bytes > 0 || l.wrong && l.borrowed:
			return fault.Integrity.Errorf("the bytes that the sender gave for %s are not those that it signed for", printable.Text(p.pkg.listing.Path(block.Entry)))
		case l.wrong:
			p.lacks[n] = lack{bytes: int32(block.Length), borrowed: true}
		}
	}
	return nil
}

// borrow fetches what the round needs from the lenders, one after another.
func (p *patching) borrow(ctx context.Context) error {
	if !slices.ContainsFunc(p.lacks, func(l lack) bool { return l.borrowed && l.bytes > 0 }) {
		return nil
	}
	loans, key, err := p.loans(ctx)
	if err != nil {
		return err
	}
	var geometries []geometry.Geometry
	for _, l := range loans {
		geometries = append(geometries, l.geometry)
	}
	rings, err := p.patch.KeyRings(geometries, key)
	for i, ring := range rings {
		s := p.scatter(1 + i)
		if pieces := s.pieces(geometries[i]); pieces.Len() > 0 {
			if err := loans[i].fetch(ctx, ring.Key, pieces, s.store); err != nil {
				return fmt.Errorf("the bytes that it shares with the earlier version %s: %w", loans[i].Delivery.Short(), err)
			}
		}
	}
	return err
}

// A scatter writes the pieces of one source wherever the round needs their bytes.
type scatter struct {
	*patching
	source int
	places patch.Map
	wanted []bool // by block
	stored download.Pieces
}

func (p *patching) scatter(source int) *scatter {
	s := &scatter{patching: p, source: source, places: p.patch.Map(source), wanted: make([]bool, len(p.lacks))}
	for n, l := range p.lacks {
		s.wanted[n] = l.wants(source)
	}
	return s
}

func (s *scatter) pieces(g geometry.Geometry) (pieces download.Pieces) {
	for n, wanted := range s.wanted {
		if !wanted {
			continue
		}
		for part := range s.patch.Parts(s.patch.Block(n).Range) {
			for first, last := patch.PiecesOf(g, part); part.Source == s.source && first <= last; first++ {
				pieces.Add(first)
			}
		}
	}
	return pieces
}

func (s *scatter) store(index int, plain []byte, off int64) error {
	s.mu.Lock()
	again := s.stored.Has(index)
	s.stored.Add(index)
	s.mu.Unlock()
	if again {
		return nil
	}
	for part := range s.places.Within(listing.Range{Off: off, Length: int64(len(plain))}) {
		for n, r := range s.patch.In(listing.Range{Off: part.At, Length: part.Length}) {
			if !s.wanted[n] {
				continue
			}
			if err := s.write(n, plain[part.Off-off+r.Off-part.At:][:r.Length], r.Off); err != nil {
				return err
			}
		}
	}
	return nil
}

// write stores some bytes of block n, and checks the block if they are its last.
func (p *patching) write(n int, data []byte, off int64) error {
	if err := p.dest.WriteAt(data, off); err != nil {
		return err
	}
	p.mu.Lock()
	p.lacks[n].bytes -= int32(len(data))
	whole := p.lacks[n].bytes == 0
	p.mu.Unlock()
	if p.Progress.Advance(0); !whole {
		return nil
	}
	right, err := p.holdsStaged(n, data)
	if err != nil {
		return err
	}
	p.mu.Lock()
	if p.lacks[n].wrong = !right; right {
		p.lacks[n] = lack{}
	}
	p.mu.Unlock()
	if !right {
		return nil
	}
	return p.passed(n)
}

// holdsStaged reports whether the partial data has block n. last are the bytes that were just written to it, if any.
func (p *patching) holdsStaged(n int, last []byte) (bool, error) {
	if int64(len(last)) == p.patch.Block(n).Length {
		return p.patch.Holds(n, last), nil
	}
	right, err := holdsBlock(p.patch, n, p.dest)
	if disk.Lost(err) {
		return false, nil
	}
	return right, err
}

func (p *patching) passed(n int) error {
	p.meter.passBytes(p.patch.Block(n).Length)
	return p.ledger.add(n)
}

// A recipeReader gathers a patch's recipe, unless the home has it.
type recipeReader struct {
	pkg     *knownPackage
	kept    *patch.Patch
	encoded []byte
}

func newRecipeReader(p *knownPackage) *recipeReader {
	r := &recipeReader{pkg: p}
	if r.kept, _ = p.memo.Patch(p.listing); r.kept == nil {
		r.encoded = make([]byte, p.listing.Recipe.Bytes)
	}
	return r
}

func (r *recipeReader) lacking() download.Pieces {
	if r.kept != nil {
		return download.Pieces{}
	}
	first, last := patch.PiecesOf(r.pkg.geometry, patch.Part{Length: int64(len(r.encoded))})
	return download.Between(first, last+1)
}

func (r *recipeReader) store(plain []byte, off int64) { copy(r.encoded[off:], plain) }

func (r *recipeReader) open() (*patch.Patch, error) {
	if r.kept != nil {
		return r.kept, nil
	}
	p, err := openRecipe(r.pkg, r.encoded)
	if err != nil {
		return nil, err
	}
	return p, r.pkg.memo.KeepRecipe(r.encoded)
}

func openRecipe(pkg *knownPackage, encoded []byte) (*patch.Patch, error) {
	p, err := patch.Open(pkg.listing, encoded)
	if err == nil && p.CarriedBytes() != pkg.geometry.ContentBytes {
		return nil, fault.Integrity.Errorf("the sender's recipe has %d bytes, and it offered %d", p.CarriedBytes(), pkg.geometry.ContentBytes)
	}
	return p, err
}

package recipient

import (
	"context"
	"slices"
	"sync"
	"time"

	"baton/internal/core/crypt"
	"baton/internal/core/listing"
	"baton/internal/core/patch"
	"baton/internal/engine/download"
	"baton/internal/engine/machine"
	"baton/internal/system/buffer"
)

// edgesTimeout bounds the download of an earlier version's pieces, whose holders may be away.
const edgesTimeout = 2 * time.Minute

// fetchPieces gives use the plaintext of some pieces of a delivery that the user has collected, one at a time. If a
// piece comes twice, the later one is right.
func fetchPieces(ctx context.Context, opts Options, pieces download.Pieces, use func(index int, plain []byte)) error {
	ctx, cancel := context.WithTimeout(ctx, edgesTimeout)
	defer cancel()
	s := newSession(ctx, opts)
	defer s.close()
	if err := s.loadCollected(ctx); err != nil {
		return err
	} else if s.released() {
		return ended(s.record)
	}
	t, err := s.newTransfer(ctx)
	if err != nil {
		return err
	}
	t.pkg.files = noFiles{}
	return t.run(ctx, &sampling{transfer: t, pieces: pieces, use: use}, false)
}

// A sampling is the operation of [fetchPieces].
type sampling struct {
	*transfer
	pieces download.Pieces
	mu     sync.Mutex
	use    func(index int, plain []byte)
}

func (s *sampling) step(_ context.Context, job machine.Job) (machine.Event, error) {
	if _, first := job.(download.Prepare); first {
		return download.Plan{Fetch: s.pieces}, nil
	}
	return download.Ended{}, nil
}

func (s *sampling) store(ctx context.Context, index int, sealed []byte) (bool, error) {
	plain, _, err := s.pkg.open(ctx, index, sealed)
	if err == nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.use(index, plain)
	}
	return false, err
}

// sampledAtOnce is how many pieces of a patch's whole version are put together in memory.
const sampledAtOnce = 64

// sample does the work of s for a patch, whose whole pieces no relay has.
func (p *patching) sample(ctx context.Context, s *sampling) error {
	sealed := buffer.New(p.geometry.SealedBytes())
	for round := range slices.Chunk(slices.Collect(filter(between(0, p.geometry.Pieces()), s.pieces.Has)), sampledAtOnce) {
		plain := map[int][]byte{}
		for _, index := range round {
			plain[index] = make([]byte, p.geometry.Span(index).Length)
		}
		for _, shared := range []bool{false, true} {
			if err := p.fillSamples(ctx, plain, shared); err != nil {
				return err
			}
		}
		for _, index := range round {
			if copy(crypt.Plain(sealed), plain[index]); p.seals(index, sealed) {
				s.use(index, plain[index])
			}
		}
	}
	return nil
}

// fillSamples fetches the borrowed bytes of some pieces if shared is set, and otherwise their new bytes.
func (p *patching) fillSamples(ctx context.Context, plain map[int][]byte, shared bool) (err error) {
	from, start := p.carrier, p.record.Patch().RecipeBytes
	if shared && p.record.ChangesOnly() {
		return nil
	} else if shared {
		if from, _, err = p.lender(ctx); err != nil {
			return err
		}
		start = 0
	}
	type gap struct {
		off  int64 // in the contents of from
		into []byte
	}
	var pieces download.Pieces
	gaps := map[int][]gap{}
	for index := range plain {
		whole := rangeOf(p.geometry, index)
		for part := range p.recipe.Parts(whole) {
			if part.Shared != shared {
				continue
			}
			for source := range patch.PiecesOf(from.geometry, listing.Range{Off: start + part.Off, Length: part.Length}) {
				pieces.Add(source)
				gaps[source] = append(gaps[source], gap{start + part.Off, plain[index][part.At-whole.Off:][:part.Length]})
			}
		}
	}
	fill := func(data []byte, off int64) error {
		for _, g := range gaps[from.pieceAt(off)] {
			copy(g.into[max(off-g.off, 0):], data[min(max(g.off-off, 0), int64(len(data))):])
		}
		return nil
	}
	if pieces.Len() == 0 {
		return nil
	} else if shared {
		return p.fetchBorrowed(ctx, from, download.Plan{Fetch: pieces}, fill)
	}
	return p.fetchCarried(ctx, pieces, fill)
}

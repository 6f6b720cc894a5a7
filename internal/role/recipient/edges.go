package recipient

import (
	"context"
	"sync"
	"time"

	"baton/internal/engine/download"
	"baton/internal/engine/machine"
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

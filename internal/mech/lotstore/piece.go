package lotstore

import (
	"context"

	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/merkle"
)

// A Piece is one sealed piece on its way into a lot.
type Piece struct {
	Row int
	// Sealed is for the caller to fill.
	Sealed []byte
	// Signature is the sender's. It is not needed once the lot has a head.
	Signature *identity.Signature
	// Rebuilt says that it was computed here. Until the lot matches its root,
	// nothing vouches for it, and it is not served.
	Rebuilt bool

	store           *Store
	stream          merkle.Stream
	hash            digest.Hash // once all has arrived
	sums            []byte
	arrived, hashed int
	checked         *pieceInfo
}

// NewPiece lends a piece's buffer from the store's pool, until [Piece.Release].
func (l *Lot) NewPiece(ctx context.Context, row int) (*Piece, error) {
	s := l.shelf.store
	sealed, err := s.Pool.Get(ctx, l.Admitted().Geometry.SealedBytes())
	if err != nil {
		return nil, err
	}
	return &Piece{Row: row, Sealed: sealed, store: s, stream: merkle.NewStream()}, nil
}

// Arrived says that the next n bytes of Sealed are final. Calling it is optional:
// it has them hashed while they are still in the processor's cache.
func (p *Piece) Arrived(n int) {
	p.arrived = min(p.arrived+n, len(p.Sealed))
	for p.arrived-p.hashed >= BlockBytes || p.arrived == len(p.Sealed) && p.hashed < p.arrived {
		block := p.Sealed[p.hashed:min(p.hashed+BlockBytes, p.arrived)]
		p.stream.Add(block)
		p.sums = appendSums(p.sums, block)
		if p.hashed += len(block); p.hashed == len(p.Sealed) {
			p.hash = p.stream.Sum()
		}
	}
}

// Release gives the buffer back.
func (p *Piece) Release() { p.store.Pool.Put(p.Sealed) }

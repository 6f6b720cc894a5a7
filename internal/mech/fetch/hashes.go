package fetch

import (
	"context"
	"time"

	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/merkle"
	"baton/internal/core/wire"
	"baton/internal/mech/holder"
)

// maxCachedLots keeps the hashes in memory under 32 MiB. Those of a whole 16 TB
// package would take 512 MiB.
const maxCachedLots = 4096

// knownHashes returns a lot's checked piece hashes if they are at hand, or nil.
func (f *Fetcher) knownHashes(lot int) []digest.Hash {
	hashes, _ := f.hashes.Get(lot)
	return hashes
}

// learn checks a voucher against the lot's root, and returns its piece hashes.
func (f *Fetcher) learn(lot int, voucher wire.PieceVoucher) ([]digest.Hash, error) {
	if voucher.Head == nil {
		return nil, wire.Unavailable.Refuse("it is still fetching the lot")
	}
	if !f.isRoot(lot, voucher.Head.Pieces) {
		return nil, errWrongBytes
	}
	f.hashes.Put(lot, voucher.Head.Pieces)
	return voucher.Head.Pieces, nil
}

func (f *Fetcher) isRoot(lot int, hashes []digest.Hash) bool {
	return len(hashes) == f.cfg.Geometry.LotRows(lot) && merkle.Lot(f.cfg.Delivery, lot, hashes) == f.cfg.LotRoots[lot]
}

// Hashes returns a lot's checked piece hashes, which the caller must not change.
// If no holder gives them promptly, the error is of class [fault.Later].
func (f *Fetcher) Hashes(ctx context.Context, lot int) ([]digest.Hash, error) {
	if hashes := f.knownHashes(lot); hashes != nil {
		return hashes, nil
	}
	if err := f.search.ready(ctx); err != nil {
		return nil, err
	}
	if err := f.probe(ctx, f.newProbe(lot), hasty); err != nil {
		return nil, err
	}
	if hashes := f.knownHashes(lot); hashes != nil {
		return hashes, nil
	}
	return nil, fault.Later.Errorf("no holder of lot %d answers", lot)
}

// probe asks the holders of p's lot for its hashes, until one gives them.
func (f *Fetcher) probe(ctx context.Context, p *piece, m mood) error {
	if err := f.window.enterProbe(ctx); err != nil {
		return err
	}
	defer f.window.leaveProbe()
	_, err := f.newRace(p, m, 0).run(ctx)
	return err
}

// Warm opens connections to the holders of a stripe in the background, so that
// a long link has no handshakes left to do when its pieces are asked for. On a far
// link it opens up to three for each lot. The nearest holders are then ready first, and
// get the first pieces.
func (f *Fetcher) Warm(stripe int) {
	g, roundTrip, count := f.cfg.Geometry, f.window.roundTrip(), f.cfg.Geometry.Data
	if roundTrip < longLink {
		return
	} else if roundTrip >= farLink && !hasSmallFiles(g) {
		count = min(max(count, int(firstBytes(g.ContentBytes, roundTrip)/leastPacedBytes)), maxRivals*g.Data)
	}
	for i := range count {
		f.background(func(ctx context.Context) {
			ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
			defer cancel()
			if f.search.ready(ctx) == nil {
				_ = f.probe(ctx, f.newProbe(g.Lot(stripe, i%g.Data)), hasty) // Run asks again for what is missing
			}
		})
	}
}

func (f *Fetcher) newProbe(lot int) *piece {
	return &piece{Piece: holder.Piece{Delivery: f.cfg.Delivery, Lot: lot}}
}

package fetch

import (
	"context"
	"maps"
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
)

// A blindLot has pieces that were rebuilt while no holder gave its piece hashes.
// They can be checked only all together, against the lot's root. Without that
// check, a sender with false parity could give two recipients different files.
type blindLot struct {
	hashes []digest.Hash
	seen   delivery.RowSet
}

// checkRebuilt checks a rebuilt piece now if it can, and else notes it for
// [run.settle].
func (r *run) checkRebuilt(p *piece, hash digest.Hash) error {
	if hashes := r.knownHashes(p.Lot); hashes != nil && hashes[p.Row] != hash {
		return badParity(p.Lot)
	} else if hashes != nil {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	lot := r.blind[p.Lot]
	if lot == nil {
		lot = &blindLot{hashes: make([]digest.Hash, r.cfg.Geometry.LotRows(p.Lot))}
		r.blind[p.Lot] = lot
	}
	lot.hashes[p.Row] = hash
	lot.seen.Add(p.Row)
	if lot.seen.Len() < len(lot.hashes) {
		return nil
	}
	if !r.isRoot(p.Lot, lot.hashes) {
		return badParity(p.Lot)
	}
	r.hashes.Put(p.Lot, lot.hashes)
	delete(r.blind, p.Lot)
	return nil
}

// settle checks the blind lots of which the job needed only some rows.
func (r *run) settle(ctx context.Context) error {
	for _, lot := range slices.Sorted(maps.Keys(r.blind)) {
		if err := r.settleLot(ctx, lot); err != nil {
			return err
		}
	}
	return nil
}

// settleLot rebuilds a lot's other rows for their hashes, until it has them all
// or a holder has come back.
func (r *run) settleLot(ctx context.Context, lot int) error {
	g, blind := r.cfg.Geometry, r.blind[lot]
	for at := range blind.hashes {
		if _, err := r.Hashes(ctx, lot); err == nil {
			break
		} else if !fault.Later.Has(err) {
			return err
		}
		if blind.seen.Has(at) {
			continue
		}
		w := r.newRow(g.Stripe(lot), at)
		w.missing = []*piece{w.pieces[g.Column(lot)]}
		if err := r.rebuild(ctx, w, discard); err != nil {
			return err
		}
		if err := r.mend(ctx, w, discard); err != nil {
			return err
		}
	}
	known := r.knownHashes(lot)
	for at, hash := range blind.hashes {
		if blind.seen.Has(at) && (known == nil || known[at] != hash) {
			return badParity(lot)
		}
	}
	return nil
}

func discard(*piece, []byte) error { return nil }

func badParity(lot int) error {
	return fault.Integrity.Errorf("lot %d, rebuilt from checked pieces, misses its signed root: the sender's parity is false", lot)
}

package fetch

import (
	"context"
	"runtime"
	"slices"
	"sync"

	"baton/internal/core/fault"
	"baton/internal/core/geometry"
	"baton/internal/core/merkle"
	"baton/internal/core/parity"
	"baton/internal/mech/buffer"
)

// scratchBytes bounds the memory of the rows that are being rebuilt.
const scratchBytes = 64 << 20

// A scratch is the memory for rebuilding one row. It is allocated at first use.
type scratch struct {
	sums         [][]byte
	piece, zeros []byte
}

func newScratches(g geometry.Geometry) chan *scratch {
	n := min(max(scratchBytes/((g.Parity+2)*g.SealedBytes()), 1), max(runtime.GOMAXPROCS(0), 4))
	scratches := make(chan *scratch, n)
	for range n {
		scratches <- &scratch{}
	}
	return scratches
}

func (s *scratch) allocate(g geometry.Geometry) {
	if s.piece != nil {
		return
	}
	s.piece, s.zeros = buffer.New(g.SealedBytes()), buffer.New(g.SealedBytes())
	for range g.Parity {
		s.sums = append(s.sums, buffer.New(g.SealedBytes()))
	}
}

// rebuild makes w's missing pieces from the others in the row, and empties
// w.missing, if enough of those can be had. Pieces that the job has are recalled
// rather than kept, so no row stays in memory on the chance that one is needed.
func (r *run) rebuild(ctx context.Context, w *row, take sink) error {
	g := r.cfg.Geometry
	var local, remote []*piece
	for _, p := range w.pieces {
		switch {
		case slices.Contains(w.missing, p):
		case r.has(p):
			local = append(local, p)
		case r.holders.promising(p):
			remote = append(remote, p)
		}
	}
	if len(local)+len(remote) < g.Data {
		return nil
	}
	var s *scratch
	select {
	case s = <-r.scratch:
		defer func() { r.scratch <- s }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	s.allocate(g)
	sum := r.code.NewSum(g.Data, s.sums)
	unusable, err := r.addLocal(ctx, sum, local, s.piece)
	if err != nil {
		return err
	}
	if enough, err := r.addRemote(ctx, sum, append(remote, unusable...), g.Data-len(local)+len(unusable)); !enough {
		return err
	}
	for _, p := range w.missing {
		if err := sum.Rebuild(g.Column(p.Lot), s.piece, s.zeros); err != nil {
			return err
		}
		if err := r.checkRebuilt(p, merkle.Piece(s.piece)); err != nil {
			return err
		}
		if err := take(p, s.piece); err != nil {
			return err
		}
	}
	w.missing = nil
	return nil
}

// addLocal adds the pieces that the job has, and returns those that fail their
// check or can't be given one.
func (r *run) addLocal(ctx context.Context, sum *parity.Sum, local []*piece, sealed []byte) (unusable []*piece, err error) {
	g := r.cfg.Geometry
	for _, p := range local {
		hashes, err := r.Hashes(ctx, p.Lot)
		if err != nil && !fault.Later.Has(err) {
			return nil, err
		}
		if hashes == nil || r.job.Recall(g.Index(p.Lot, p.Row), sealed) != nil || merkle.Piece(sealed) != hashes[p.Row] {
			unusable = append(unusable, p)
		} else if err := sum.Add(g.Column(p.Lot), sealed); err != nil {
			return nil, err
		}
	}
	return unusable, nil
}

// addRemote fetches and adds the first need of the candidates that holders give.
func (r *run) addRemote(ctx context.Context, sum *parity.Sum, candidates []*piece, need int) (enough bool, err error) {
	var mu sync.Mutex
	add := func(p *piece, sealed []byte) error {
		mu.Lock()
		defer mu.Unlock()
		return sum.Add(r.cfg.Geometry.Column(p.Lot), sealed)
	}
	for need > 0 && need <= len(candidates) {
		m := patient
		if len(candidates) > need {
			m = hasty
		}
		failed, err := r.gather(ctx, candidates[:need], m, add)
		if err != nil {
			return false, err
		}
		candidates, need = candidates[need:], len(failed)
	}
	return need == 0, nil
}

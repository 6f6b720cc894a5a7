package recipient

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"baton/internal/engine/download"
	"baton/internal/mech/disk"
)

// differences are the pieces in which a tree under the final name differs from the package.
type differences struct {
	mu     sync.Mutex
	pieces []int
}

// compare checks the tree that is there, and plans to fetch only what can't be checked otherwise.
func (r *reception) compare(ctx context.Context) (plan download.Plan, err error) {
	p := r.parcel
	_, total := p.bytes(p.wanted())
	m := newMeter(r.geometry, r.Progress, "checking what is there", total)
	v := &verifier{transfer: r.transfer, marks: r.marks, has: p.whole, read: m.see, passed: m.pass, mending: r.Overwrite}
	found, err := v.run(ctx)
	if r.differs.pieces = found.wrong; err != nil || len(found.wrong) > 0 {
		return plan, err
	}
	open := slices.AppendSeq(found.unproven, filter(p.wanted(), func(index int) bool { return !p.whole(index) }))
	if len(open) > 0 && r.released() {
		return plan, ended(r.record)
	}
	return download.Plan{Fetch: setOf(slices.Values(open))}, nil
}

func (r *reception) comparePiece(ctx context.Context, index int, sealed []byte) error {
	plain, off, err := r.parcel.open(ctx, index, sealed)
	if err != nil {
		return err
	}
	stored := slices.Clone(plain) // ReadAt leaves the bytes of unwanted files as they are
	err = r.dest.ReadAt(stored, off)
	if err != nil && (!r.Overwrite || !disk.Lost(err)) {
		return err
	}
	if r.Progress.Advance(0); err != nil || !bytes.Equal(stored, plain) {
		r.differs.mu.Lock()
		defer r.differs.mu.Unlock()
		r.differs.pieces = append(r.differs.pieces, index)
	}
	return nil
}

package relay_test

import (
	"errors"
	"slices"
	"testing"

	"baton/internal/core/wire"
	"baton/internal/mech/holder"
)

func (p *parcel) putPart(n *node, row int, sealed []byte, part wire.Part) error {
	from, to := part.Range(len(sealed))
	put := wire.PutPiece{Signature: p.Signature(0, row), Part: &part}
	return holder.Put(p.rig.t.Context(), p.client, n.Peer, holder.Piece{Delivery: p.ID, Row: row}, put, sealed[from:min(to, len(sealed))], nil)
}

func TestPiecesInPartsReachEveryHolder(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	a, b := r.add(nil), r.add(nil)
	p := r.parcel(1, 1, wire.MaxParts, 200<<10, 2)
	check(t, errors.Join(p.hold(a, 0, b), p.hold(b, 0, a)))
	for row, sealed := range p.Pieces[0] {
		put := wire.PutPiece{Signature: p.Signature(0, row)}
		check(t, holder.PutParts(t.Context(), p.client, a.Peer, holder.Piece{Delivery: p.ID, Row: row}, put, sealed, row+1, func(int) {}))
	}
	p.await(a, 0)
	p.await(b, 0)
	check(t, errors.Join(p.read(a, 0), p.read(b, 0)))
}

func TestBadPartsStoreNothing(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	a := r.add(nil)
	p := r.parcel(1, 1, 1, 200<<10, 1)
	check(t, p.hold(a, 0))
	good := p.Pieces[0][0]
	bad := slices.Clone(good)
	bad[0]++

	refused(t, "too many parts", wire.Malformed, p.putPart(a, 0, good, wire.Part{Of: wire.MaxParts + 1}))
	check(t, p.putPart(a, 0, bad, wire.Part{Try: 1, Index: 0, Of: 2}))
	refused(t, "the same part twice", wire.Conflict, p.putPart(a, 0, good, wire.Part{Try: 1, Index: 0, Of: 2}))
	check(t, p.putPart(a, 0, good, wire.Part{Try: 2, Index: 1, Of: 2}))
	refused(t, "the last part of a wrong piece", wire.Malformed, p.putPart(a, 0, good, wire.Part{Try: 1, Index: 1, Of: 2}))
	if haves := p.haves(a, 0); haves.Signed.Len() > 0 || haves.Filling[0].Rows.Len() > 0 {
		t.Fatalf("the relay has %+v", haves)
	}
	check(t, p.putPart(a, 0, good, wire.Part{Try: 2, Index: 0, Of: 2}))
	p.await(a, 0)
	check(t, p.read(a, 0))
}

func TestUnfinishedPiecesGiveTheirMemoryBack(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	a := r.add(nil)
	p := r.parcel(1, 1, 1, 1<<20, 1)
	check(t, p.hold(a, 0))
	var err error
	for try := uint64(0); err == nil && try < 1000; try++ {
		err = p.putPart(a, 0, p.Pieces[0][0], wire.Part{Try: try, Of: wire.MaxParts})
	}
	refused(t, "first parts without end", wire.Busy, err)
	eventually(t, "the relay takes a piece again", func() bool { return p.put(a, 0, 0) == nil })
}

package recipient

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"baton/internal/core/digest"
	"baton/internal/core/listing"
	"baton/internal/core/merkle"
	"baton/internal/engine/download"
	"baton/internal/system/buffer"
)

// A filling writes pieces into a destination.
type filling struct {
	*reception
	ledger  *ledger
	kept    func(index int) bool // from an earlier run, or from files under the final name
	earlier func(index int) bool // the former
	meter   *meter
}

// fill plans to fetch what is missing while it checks what was kept.
func (r *reception) fill(ctx context.Context) (plan download.Plan, err error) {
	p := r.pkg
	state, err := r.dest.OpenState()
	if err != nil {
		return plan, err
	}
	l, err := newLedger(state, r.geometry.Pieces(), r.dest.Resumed())
	if err != nil {
		return plan, err
	}
	earlier := l.snapshot()
	if err := r.adopt(ctx, l); err != nil {
		l.close()
		return plan, err
	}
	kept, phase := l.snapshot(), "receiving"
	plan.Held = setOf(filter(filter(p.wanted(), kept), p.whole))
	plan.Fetch = setOf(filter(p.wanted(), func(index int) bool { return !kept(index) }))
	if r.dest.TakesAnyOrder() {
		plan.First = download.OwnStripe(r.geometry, r.Home.Key.ID())
	}
	count, _ := p.bytes(filter(p.wanted(), kept))
	plan.Check = count > 0
	if plan.Check {
		phase = "receiving, and checking what was kept"
	}
	_, total := p.bytes(p.wanted())
	meter := newMeter(r.geometry, r.Progress, phase, total)
	r.filling = &filling{r, l, kept, earlier, meter}
	r.tally.Store(&tally{meter, l, p.only.Bytes(p.listing)})
	return plan, nil
}

// adopt takes the pieces that files under the final name may hold, so that they are checked and not fetched.
func (r *reception) adopt(ctx context.Context, l *ledger) error {
	if !r.dest.Adoptable() {
		return nil
	}
	defer r.localPhase(ctx, "copying what is there")()
	plain := buffer.New(r.geometry.PieceBytes)
	for index := range filter(r.pkg.wanted(), func(index int) bool { return r.pkg.whole(index) && !l.has(index) }) {
		span := r.geometry.Span(index)
		adopted, err := r.dest.Adopt(plain[:span.Length], span.Offset)
		if adopted && err == nil {
			err = l.add(index)
		}
		if err := cmp.Or(err, context.Cause(ctx)); err != nil {
			return err
		}
	}
	return nil
}

// mend plans to fetch some ranges again, which another program has changed.
func (f *filling) mend(ranges []listing.Range) download.Plan {
	pieces := slices.Values(piecesOf(f.geometry, ranges))
	_, total := f.pkg.bytes(pieces)
	f.meter = newMeter(f.geometry, f.Progress, "mending the files that changed", total)
	return download.Plan{Fetch: setOf(pieces)}
}

// recheck plans to fetch the kept pieces that do not pass.
func (f *filling) recheck(ctx context.Context) (plan download.Plan, err error) {
	v := &verifier{transfer: f.transfer, marks: f.marks, has: f.kept, read: f.meter.see, passed: f.meter.pass, mending: true, ledger: f.ledger}
	found, err := v.run(ctx)
	if err != nil {
		return plan, err
	}
	if damaged, _ := f.pkg.bytes(filter(slices.Values(found.wrong), f.earlier)); damaged > 0 {
		f.Progress.Warn(fmt.Sprintf("%d of the pieces kept from an earlier run are damaged, and are fetched again", damaged))
	}
	for _, index := range slices.Concat(found.wrong, found.unproven, slices.Concat(found.mixed...)) {
		f.meter.unsee(index)
		plan.Fetch.Add(index)
		if err := f.ledger.remove(index); err != nil {
			return plan, err
		}
	}
	return plan, nil
}

func (f *filling) write(ctx context.Context, index int, sealed []byte) (held bool, err error) {
	var piece digest.Hash
	if held = f.pkg.whole(index); !held {
		piece = merkle.Piece(sealed)
	}
	plain, off, err := f.pkg.open(ctx, index, sealed)
	if err != nil {
		return false, err
	}
	if err := f.dest.WriteAt(plain, off); err != nil {
		return false, err
	}
	f.pkg.sums.note(index, plain)
	f.marks.set(index, sealed)
	f.meter.see(index)
	f.meter.pass(index)
	if !held {
		if err := f.ledger.setWitness(index, f.pkg.sums.witness(index, piece, plain)); err != nil {
			return false, err
		}
	}
	return held, f.ledger.add(index)
}

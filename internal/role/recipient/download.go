package recipient

import (
	"context"
	"fmt"
	"iter"
	"slices"

	"golang.org/x/sync/errgroup"

	"baton/internal/core/record"
	"baton/internal/mech/fetch"
)

// A download fills a writable destination.
type download struct {
	*reception
	ledger *ledger
	meter  *meter
}

func (r *reception) download(ctx context.Context) error {
	l, err := openLedger(r.dest.StatePath(), r.geometry.Pieces(), r.dest.Resumed())
	if err != nil {
		return err
	}
	defer l.close()
	kept, phase := l.snapshot(), "receiving"
	if count, _ := r.parcel.bytes(filter(r.parcel.wanted(), kept)); count > 0 {
		phase = "receiving, and checking what was kept"
	}
	_, total := r.parcel.bytes(r.parcel.wanted())
	d := &download{r, l, newMeter(r.geometry, r.Progress, phase, total)}
	if r.parcel.only.All() && r.me.State != record.Complete {
		reporter := newTasks(ctx)
		defer reporter.stop()
		reporter.spawn(func(ctx context.Context) { r.report(ctx, d.meter, l) })
	}
	again, err := d.fetchAndRecheck(ctx, kept)
	if err != nil {
		return err
	}
	if err := d.fetchPieces(ctx, slices.Values(again)); err != nil {
		return err
	}
	d.meter.finish()
	return nil
}

// fetchAndRecheck fetches what is missing while it checks what was kept, and
// returns the pieces that did not pass.
func (d *download) fetchAndRecheck(ctx context.Context, kept func(int) bool) (again []int, err error) {
	both, ctx := errgroup.WithContext(ctx)
	both.Go(func() error {
		return d.fetchPieces(ctx, filter(d.parcel.wanted(), func(index int) bool { return !kept(index) }))
	})
	both.Go(func() (err error) {
		again, err = d.recheck(ctx, kept)
		return err
	})
	err = both.Wait()
	return again, err
}

func (d *download) recheck(ctx context.Context, kept func(int) bool) ([]int, error) {
	p := d.parcel
	v := &verifier{session: d.session, parcel: p, files: d.dest, marks: d.marks, has: kept, read: d.meter.see, passed: d.meter.pass, mending: true}
	found, err := v.run(ctx)
	if err != nil {
		return nil, err
	}
	if len(found.wrong) > 0 {
		d.Progress.Warn(fmt.Sprintf("%d of the pieces kept from an earlier run are damaged, and are fetched again", len(found.wrong)))
	}
	again := slices.Concat(found.wrong, found.unproven)
	slices.Sort(again)
	for _, index := range again {
		d.meter.unsee(index)
		if err := d.ledger.remove(index); err != nil {
			return nil, err
		}
	}
	return again, nil
}

func (d *download) fetchPieces(ctx context.Context, pieces iter.Seq[int]) error {
	p := d.parcel
	count, _ := p.bytes(pieces)
	return d.fetch(ctx, fetch.Job{
		Pieces:  pieces,
		Count:   count,
		Deliver: func(index int, sealed []byte) error { return d.write(ctx, index, sealed) },
		Has:     func(index int) bool { return p.implied(index) || d.ledger.has(index) },
		Recall:  func(index int, sealed []byte) error { return p.seal(ctx, d.dest, index, sealed) },
	})
}

func (d *download) write(ctx context.Context, index int, sealed []byte) error {
	plain, off, err := d.parcel.open(ctx, index, sealed)
	if err != nil {
		return err
	}
	if err := d.dest.WriteAt(plain, off); err != nil {
		return err
	}
	d.marks.set(index, sealed)
	d.meter.see(index)
	d.meter.pass(index)
	if !d.parcel.whole(index) {
		return nil // it can't be checked from disk, so a later run fetches it again
	}
	return d.ledger.add(index)
}

package recipient

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"baton/internal/core/listing"
	"baton/internal/engine/download"
	"baton/internal/files/dest"
	"baton/internal/system/disk"
)

// maxNarrowed bounds the pieces that are fetched only to tell which of their files differ.
// An error names fewer files than that.
const maxNarrowed = 64

// differences are where files on disk differ from the package.
type differences struct {
	mu     sync.Mutex
	layout listing.Layout
	wrong  []dest.Difference
	pieces map[int]bool // pieces that are wrong, and not yet narrowed down to their files
}

// suspect notes the wrong pieces of found, and returns those that are worth fetching
// because several files share them.
func (d *differences) suspect(p *knownPackage, found findings) (shared download.Pieces) {
	d.layout, d.pieces = p.listing.Layout(), map[int]bool{}
	for _, group := range found.mixed {
		d.wrong = append(d.wrong, p.ranges(group))
	}
	for _, index := range found.wrong {
		d.pieces[index] = true
		span := p.geometry.Span(index)
		if !found.blind && shared.Len() < maxNarrowed && len(slices.Collect(d.layout.Spans(listing.Range{Off: span.Offset, Length: int64(span.Length)}))) > 1 {
			shared.Add(index)
		}
	}
	return shared
}

// compare records the files whose bytes differ from a fetched piece. If repairing is set, bytes that the disk has
// lost count as different, and are no error.
func (d *differences) compare(ctx context.Context, p *knownPackage, index int, sealed []byte, repairing bool) error {
	plain, off, err := p.open(ctx, index, sealed)
	if err != nil {
		return err
	}
	p.sums.note(index, plain)
	stored := slices.Clone(plain) // ReadAt leaves the bytes of unwanted files as they are
	if err = p.files.ReadAt(stored, off); err != nil && (!repairing || !disk.Lost(err)) {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	before := len(d.wrong)
	if err != nil { // any of its files may be the one that is lost
		d.pieces[index] = true
		return nil
	}
	for span := range d.layout.Spans(listing.Range{Off: off, Length: int64(len(plain))}) {
		if !bytes.Equal(stored[span.From:span.To], plain[span.From:span.To]) {
			d.wrong = append(d.wrong, dest.Difference{{Off: off + span.From, Length: span.To - span.From}})
		}
	}
	if len(d.wrong) > before {
		delete(d.pieces, index)
	}
	return nil
}

// take returns all that differs, and forgets it.
func (d *differences) take(p *knownPackage) []dest.Difference {
	all := d.wrong
	for index := range d.pieces {
		all = append(all, p.ranges([]int{index}))
	}
	d.wrong, d.pieces = nil, nil
	return all
}

// compare checks the tree that is there, and plans to fetch only what can't be checked otherwise.
func (r *reception) compare(ctx context.Context) (plan download.Plan, err error) {
	p := r.pkg
	_, total := p.bytes(p.wanted())
	m := newMeter(r.geometry, r.Progress, "checking what is there", total)
	v := &verifier{transfer: r.transfer, marks: r.marks, has: p.whole, read: m.seeRead, passed: m.pass, repairing: r.Consent.ReplacesAny()}
	found, err := v.run(ctx)
	if err != nil {
		return plan, err
	}
	failed := setOf(slices.Values(found.failed()))
	r.compared = setOf(filter(p.wanted(), func(index int) bool { return p.whole(index) && !failed.Has(index) }))
	if shared := r.differs.suspect(p, found); found.differ() {
		if !r.Consent.ReplacesAny() { // or else the commit finds the files
			plan.Fetch = shared
		}
		return plan, nil
	}
	open := slices.AppendSeq(found.unproven, filter(p.wanted(), func(index int) bool { return !p.whole(index) }))
	if len(open) > 0 && r.released() {
		return plan, ended(r.record)
	}
	return download.Plan{Fetch: setOf(slices.Values(open))}, nil
}

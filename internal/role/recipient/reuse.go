package recipient

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"baton/internal/core/patch"
	"baton/internal/core/record"
	"baton/internal/system/buffer"
	"baton/internal/system/disk"
)

// blockBuffers has room for the blocks that are checked at once.
var blockBuffers = buffer.NewPool(4 * verifyBytes)

// borrowBlock lends a buffer for one of p's blocks.
func borrowBlock(p *patch.Patch, n int) (data []byte, done func()) {
	data, _ = blockBuffers.Get(context.Background(), int(p.BlockBytes)) // it fits the budget, and nothing ends the wait
	return data[:p.Block(n).Length], func() { blockBuffers.Put(data) }
}

// eachBlock calls do for the blocks that are wanted: in order, which a spinning disk needs, and side by side.
func eachBlock(ctx context.Context, p *patch.Patch, wanted func(entry int) bool, do func(n int, b patch.Block) error) error {
	group, running := errgroup.WithContext(ctx)
	var next atomic.Int64
	for range min(max(runtime.GOMAXPROCS(0), 4), verifyBytes/int(p.BlockBytes)) {
		group.Go(func() error {
			for n := int(next.Add(1)) - 1; n < p.Count() && running.Err() == nil; n = int(next.Add(1)) - 1 {
				if b := p.Block(n); wanted(b.Entry) {
					if err := do(n, b); err != nil {
						return err
					}
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return context.Cause(ctx)
}

// holdsBlock reports whether files has block n.
func holdsBlock(p *patch.Patch, n int, files contents) (bool, error) {
	data, done := borrowBlock(p, n)
	defer done()
	err := files.ReadAt(data, p.Block(n).Off)
	return err == nil && p.Holds(n, data), err
}

// findWrong returns for each entry whether it is one of the wanted, and differs in files. A file is read no further
// than its first difference, and its new bytes come first. With mending, bytes that the disk has lost are no error.
func findWrong(ctx context.Context, p *patch.Patch, entries int, files contents, wanted func(entry int) bool, mending bool, advance func(bytes int64)) ([]atomic.Bool, error) {
	wrong := make([]atomic.Bool, entries)
	for _, fresh := range []bool{true, false} {
		err := eachBlock(ctx, p, wanted, func(n int, b patch.Block) error {
			if (newBytesIn(p, b) > 0) != fresh {
				return nil
			}
			defer advance(b.Length)
			if wrong[b.Entry].Load() {
				return nil
			}
			right, err := holdsBlock(p, n, files)
			if !right {
				wrong[b.Entry].Store(true)
			}
			if mending && disk.Lost(err) {
				return nil
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return wrong, nil
}

func newBytesIn(p *patch.Patch, b patch.Block) (bytes int64) {
	for part := range p.Parts(b.Range) {
		if part.Source == patch.Own {
			bytes += part.Length
		}
	}
	return bytes
}

// keepWhatIsRight leaves the files in place that are the new version's already.
func (p *patching) keepWhatIsRight(ctx context.Context) error {
	entries := p.pkg.listing.Entries
	var total int64
	for i := range entries {
		if p.dest.MayKeep(i) {
			total += entries[i].Size
		}
	}
	p.Progress.Phase("checking what is there", total)
	wrong, err := findWrong(ctx, p.patch, len(entries), p.dest, p.dest.MayKeep, p.Consent.ReplacesAny(), p.Progress.Advance)
	if err != nil {
		return err
	}
	defer p.localPhase(ctx, "preparing the destination")()
	return p.dest.Keep(ctx, func(i int) bool { return !wrong[i].Load() })
}

// takeWhatIsHere fills the partial data from an earlier run's and from earlier versions, and notes what is left to fetch.
func (p *patching) takeWhatIsHere(ctx context.Context) (err error) {
	if p.ledger, err = openLedger(p.dest.StatePath(), p.patch.Count(), p.dest.Resumed()); err != nil {
		return err
	}
	p.signer, p.lacks = newTasks(ctx), make([]lack, p.patch.Count())
	p.meter = newMeter(p.geometry, p.Progress, "receiving", p.pkg.only.Bytes(p.pkg.listing))
	for i, e := range p.pkg.listing.Entries {
		if p.dest.Keeps(i) {
			p.meter.passBytes(e.Size)
		}
	}
	if p.me.State != record.Complete {
		p.signer.spawn(func(ctx context.Context) { p.report(ctx, p.meter, p.ledger) })
	}
	places := make([][]patch.Map, len(p.earlier))
	for i, e := range p.earlier {
		defer e.files.Close() // they were only read, and Windows replaces no file that is open
		for _, lender := range p.patch.Lenders {
			places[i] = append(places[i], e.places(lender))
		}
	}
	wanted := func(i int) bool { return p.pkg.only.Has(i) && !p.dest.Keeps(i) }
	return eachBlock(ctx, p.patch, wanted, func(n int, b patch.Block) error { return p.takeBlock(n, b, places) })
}

func (p *patching) takeBlock(n int, b patch.Block, places [][]patch.Map) error {
	staged := p.ledger.has(n)
	if staged {
		var err error
		if staged, err = p.holdsStaged(n, nil); err != nil {
			return err
		}
	}
	data, done := borrowBlock(p.patch, n)
	defer done()
	found := slices.IndexFunc(p.earlier, func(e *earlier) bool {
		return e.readBlock(data, b, p.pkg.listing.Entries[b.Entry].Size) && p.patch.Holds(n, data)
	})
	if found != 0 {
		p.mu.Lock()
		p.changed[b.Entry] = 1
		p.mu.Unlock()
	}
	if staged {
		return p.passed(n)
	}
	fresh, guessed := newBytesIn(p.patch, b), false
	for i := 0; found < 0 && !guessed && fresh < b.Length && i < len(p.earlier); i++ {
		if guessed = p.readBorrowed(data, b, p.earlier[i], places[i]); guessed && fresh == 0 {
			if guessed = false; p.patch.Holds(n, data) {
				found = i
			}
		}
	}
	switch {
	case found >= 0:
		return cmp.Or(p.dest.WriteAt(data, b.Off), p.passed(n))
	case guessed: // whether rightly shows once the new bytes have come
		p.lacks[n] = lack{bytes: int32(fresh)}
		return p.dest.WriteAt(data, b.Off)
	}
	p.lacks[n] = lack{bytes: int32(b.Length), borrowed: fresh < b.Length}
	p.Progress.Advance(0)
	return nil
}

// readBorrowed fills in the bytes of a block that are not new, if e has them all.
func (p *patching) readBorrowed(data []byte, b patch.Block, e *earlier, places []patch.Map) bool {
	for part := range p.patch.Parts(b.Range) {
		into := data[part.At-b.Off:][:part.Length]
		if part.Source == patch.Own {
			clear(into)
		} else if !e.readPart(into, part, places[part.Source-1]) {
			return false
		}
	}
	return true
}

// passBytes counts some bytes as verified, where pieces are not the measure.
func (m *meter) passBytes(bytes int64) {
	m.show(bytes)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.verified += bytes
}

package recipient

import (
	"bytes"
	"context"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/core/opening"
	"baton/internal/core/printable"
	"baton/internal/core/record"
	"baton/internal/engine/download"
	"baton/internal/engine/machine"
	"baton/internal/files/dest"
	"baton/internal/files/endpoint"
	"baton/internal/files/objectstore"
)

// A storage is an [intake] into [Options.Store]. An object can only be written whole, so a storage first finds out which
// of the objects that are there are wrong, and then fetches all that is not right.
type storage struct {
	*lineage
	deposit objectstore.Deposit
	layout  listing.Layout
	saved   *savedSums

	mu    sync.Mutex
	wrong map[int]bool    // entries
	read  download.Pieces // pieces whose right bytes this run has noted before it began to fill
}

// stored is the [endpoint.Destination] of a storage.
type stored struct {
	objectstore.Deposit
	of *storage
}

// Kept is false for a piece whose checksum is lost, since a proof with files and a hash list need that.
func (s stored) Kept(r listing.Range) bool {
	return s.of.saved.get(s.of.pieceAt(r.Off)) != 0 && s.Deposit.Kept(r)
}

func (s stored) WriteAt(p []byte, off int64) error {
	s.of.saveSum(s.of.pieceAt(off))
	return s.Deposit.WriteAt(p, off)
}

func (s stored) Commit(ctx context.Context, check endpoint.Check) (string, error) {
	place, err := s.Deposit.Commit(ctx, check)
	if p := s.of.pkg; err == nil && p.sums.recalled && p.only.All() && s.of.lacksLock() {
		if sample, err := opening.Sample(s.of.Delivery, s.Deposit, s.of.geometry.ContentBytes); err == nil { // or else `baton check` makes the lock
			_ = p.memo.KeepLock(p.sums.lockWith(sample)) // a full home must not keep a package from its receipt
		}
	}
	return place, err
}

func (s *storage) lacksLock() bool {
	_, has := s.pkg.memo.Lock()
	return !has
}

func intoStore(ctx context.Context, in *intake) (_ Result, err error) {
	s := &storage{lineage: &lineage{intake: in}, wrong: map[int]bool{}}
	if s.saved, err = openSavedSums(s.Home, s.Delivery, s.geometry.Pieces()); err != nil {
		return Result{}, err
	}
	defer s.saved.close()
	s.heldUp.Store(true) // whenever it seems idle, it waits for its server, and no request hangs for good
	if err := s.run(ctx, s, s.wantsAll()); err != nil {
		return Result{}, err
	}
	result, left := s.result(), s.deposit.Outcome()
	result.Extra, result.OldFiles, result.Changes = left.Extra, left.OldFiles, left.Changes
	if s.warnOfExtra(left.Extra); s.me.State == record.Complete {
		s.signLastProgress(ctx, s.me.Step)
	} else if !result.Complete {
		result.looksWhole = s.reportShare(ctx, left.Present, left.Whole)
	}
	return result, nil
}

func (s *storage) step(ctx context.Context, job machine.Job) (machine.Event, error) {
	switch job.(type) {
	case download.Prepare:
		return s.prepare(ctx)
	case download.Check:
		return s.compare(ctx)
	case download.Commit:
		if s.filling == nil {
			return s.settle(ctx)
		}
	}
	return s.intake.step(ctx, job)
}

func (o *Options) order(l *listing.Listing, only listing.Selection) objectstore.Order {
	return objectstore.Order{Version: dest.Version{ID: o.Delivery, Listing: l}, Out: o.Out, Only: only, Consent: o.Consent}
}

func versionsOf(all []*earlier) (versions []dest.Version) {
	for _, e := range all {
		versions = append(versions, e.Version)
	}
	return versions
}

func (s *storage) prepare(ctx context.Context) (plan download.Plan, err error) {
	p := s.pkg
	if err := s.chooseWithConsent(ctx); err != nil {
		return plan, err
	}
	s.limitConsent()
	s.warnIfReplaced(ctx)
	if err := s.findEarlier(ctx); err != nil {
		return plan, err
	}
	if err := s.refuseOwnPrefix(ctx); err != nil {
		return plan, vetoError{err}
	}
	order := s.order(p.listing, p.only)
	order.Earlier, order.Later, order.KeepReplaced = versionsOf(s.earlier), versionsOf(s.later), s.record.ChangesOnly()
	order.Signed = s.me.State == record.Complete
	s.Progress.Phase("preparing the destination", 0)
	if s.deposit, err = s.Store.Open(ctx, order); err != nil {
		return plan, err
	}
	s.into, s.layout = stored{s.deposit, s}, p.listing.Layout()
	for _, e := range s.later {
		if s.NotBack && s.deposit.Holds(e.ID) {
			return plan, vetoError{s.errGoingBack(e, s.target())}
		} else if s.putsBackUnasked(e, func(i int) bool { return s.deposit.State(i) == objectstore.Missing }) && s.deposit.Holds(e.ID) {
			return plan, vetoError{fault.WithHint(s.errGoingBack(e, s.target()), goingBackHint)}
		}
	}
	s.useFiles(ctx, s.deposit)
	s.opened.Store(true)
	if count, _ := p.bytes(filter(p.wanted(), s.isDoubtful)); count > 0 {
		return download.Plan{Check: true}, nil
	} else if s.record.ChangesOnly() { // the empty plan leads to [storage.settle], once the recipe is there
		return download.Plan{}, nil
	}
	return s.settle(ctx)
}

func (s *storage) target() string { return objectstore.Join(s.Out, s.pkg.listing.Name) }

func (s *storage) findEarlier(ctx context.Context) error {
	if !s.isUpdate() {
		return nil
	}
	ids, err := s.noteEarlierIDs(ctx)
	for _, id := range ids {
		if e, err := s.loadEarlier(ctx, id); err != nil {
			return err
		} else if e != nil {
			s.earlier = append(s.earlier, e)
		}
	}
	return err
}

// entriesIn returns the wanted entries of a piece whose objects are in some states.
func (s *storage) entriesIn(index int, states ...objectstore.State) (entries []int) {
	for span := range s.layout.Spans(rangeOf(s.geometry, index)) {
		if s.pkg.only.Has(span.Entry) && slices.Contains(states, s.deposit.State(span.Entry)) {
			entries = append(entries, span.Entry)
		}
	}
	return entries
}

// isThere reports whether all of a piece can be read from objects.
func (s *storage) isThere(index int) bool {
	return s.pkg.whole(index) && len(s.entriesIn(index, objectstore.Missing)) == 0
}

func (s *storage) isDoubtful(index int) bool {
	return len(s.entriesIn(index, objectstore.Unverified)) > 0 || s.saved.get(index) == 0 && s.isThere(index)
}

func (s *storage) saveSum(index int) {
	if s.pkg.whole(index) {
		s.saved.set(index, s.pkg.sums.byPiece[index].Load())
	}
}

// confirm notes that the sums have the right bytes of a piece.
func (s *storage) confirm(index int) {
	s.saveSum(index)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.read.Add(index)
}

// compare reads the objects that nothing vouches for. It plans to fetch the pieces that decide about the rest of them.
func (s *storage) compare(ctx context.Context) (plan download.Plan, err error) {
	p := s.pkg
	// With no holder left, only the root of a whole lot verifies anything.
	checked := setOf(filter(p.wanted(), func(index int) bool { return s.isThere(index) && (s.released() || s.isDoubtful(index)) }))
	_, total := p.bytes(filter(p.wanted(), checked.Has))
	m := newMeter(s.geometry, s.Progress, "checking what is there", total)
	v := &verifier{transfer: s.transfer, marks: s.marks, has: checked.Has, read: m.seeRead, passed: func(index int) { m.pass(index); s.confirm(index) }}
	found, err := v.run(ctx)
	if err != nil {
		return plan, err
	}
	for _, index := range found.wrong {
		if entries := s.entriesIn(index, objectstore.Unverified, objectstore.Saved); len(entries) == 1 {
			s.wrong[entries[0]] = true
		}
	}
	failed := setOf(slices.Values(found.failed()))
	plan.Fetch = setOf(filter(p.wanted(), func(index int) bool {
		open := s.entriesIn(index, objectstore.Unverified)
		if failed.Has(index) {
			open = s.entriesIn(index, objectstore.Unverified, objectstore.Saved)
		}
		return !s.read.Has(index) && slices.ContainsFunc(open, func(entry int) bool { return !s.wrong[entry] })
	}))
	if plan.Fetch.Len() > 0 && s.released() {
		return plan, ended(s.record)
	}
	return plan, nil
}

func (s *storage) store(ctx context.Context, index int, sealed []byte) (bool, error) {
	if s.filling != nil {
		return s.intake.store(ctx, index, sealed)
	}
	plain, off, err := s.pkg.open(ctx, index, sealed)
	if err != nil {
		return false, err
	}
	s.pkg.sums.note(index, plain)
	there := slices.Clone(plain)
	var reads errgroup.Group // a piece may lie in hundreds of objects
	for span := range s.layout.Spans(rangeOf(s.geometry, index)) {
		if !s.pkg.only.Has(span.Entry) || s.deposit.State(span.Entry) == objectstore.Missing {
			continue
		}
		reads.Go(func() error {
			err := s.deposit.ReadAt(there[span.From:span.To], off+span.From)
			s.mu.Lock()
			defer s.mu.Unlock()
			if err == nil && !bytes.Equal(there[span.From:span.To], plain[span.From:span.To]) {
				s.wrong[span.Entry] = true
			}
			return err
		})
	}
	s.confirm(index)
	return false, reads.Wait()
}

// settle plans to fetch the pieces of all objects and parts that the store lacks.
func (s *storage) settle(ctx context.Context) (plan download.Plan, err error) {
	p := s.pkg
	if s.released() {
		if count, _ := p.bytes(filter(p.wanted(), func(index int) bool { return !s.isThere(index) })); count+len(s.wrong) > 0 {
			return plan, ended(s.record)
		}
	}
	p.sums.awaitTrail()
	if err := s.refuseHopeless(ctx); err != nil {
		return plan, err
	} else if err := s.deposit.Settle(ctx, slices.Sorted(maps.Keys(s.wrong))); err != nil {
		return plan, err
	}
	kept := setOf(filter(p.wanted(), func(index int) bool { return p.whole(index) && s.into.Kept(rangeOf(s.geometry, index)) }))
	for index := range filter(p.wanted(), func(index int) bool { return kept.Has(index) && !s.read.Has(index) }) {
		p.sums.recall(index, s.saved.get(index))
	}
	return s.fill(outset{ledger: blankLedger(s.geometry.Pieces()), verified: kept}), nil
}

// refuseHopeless fails if a version with only changes needs a file that no copy has. A store can't stage, so that must
// show before the first object is replaced.
func (s *storage) refuseHopeless(ctx context.Context) error {
	if !s.record.ChangesOnly() || s.recipe == nil {
		return nil
	}
	isToWrite := func(index int) bool {
		wrong := slices.ContainsFunc(s.entriesIn(index, objectstore.Unverified), func(entry int) bool { return s.wrong[entry] })
		return (wrong || len(s.entriesIn(index, objectstore.Missing)) > 0) && !s.into.Kept(rangeOf(s.geometry, index))
	}
	return (&patching{transfer: s.transfer}).checkCopies(ctx, s, filter(s.pkg.wanted(), isToWrite))
}

// site implements [builder].
func (s *storage) site(ctx context.Context, p *patching) (_ *site, err error) {
	at := &site{lineage: s.lineage, store: s.store, target: s.target(), spill: newMemorySpill(s.geometry.PieceBytes), horizon: s.deposit.Horizon()}
	for _, e := range s.earlier {
		places, related := e.places(p.record.Patch().Base)
		if !related {
			continue
		}
		found, err := s.deposit.Copies(ctx, e.Version)
		for _, files := range found {
			at.addCopy(files, places)
		}
		if err != nil {
			at.close()
			return nil, err
		}
		for _, folder := range foldersAround(placesOf(s.Home, e.ID)) {
			if files := s.openFarCopy(filepath.Join(folder, e.Listing.Name), e.Listing); files != nil {
				at.addCopy(files, places)
			}
		}
	}
	return at, nil
}

// tryStore is [Rehearse] for a store.
func tryStore(ctx context.Context, opts Options, l *listing.Listing, only listing.Selection) error {
	deposit, err := opts.Store.Open(ctx, opts.order(l, only))
	if err != nil {
		return err
	}
	return deposit.Close()
}

// objectsAt returns the entries that an address, or a path in the package, can mean.
func objectsAt(l *listing.Listing, out, path string) (meant []int) {
	path = strings.TrimSuffix(path, "/")
	for i := range l.Entries {
		if path == objectstore.Join(out, l.Path(i)) || path == l.Path(i) || i > 0 && path == l.Inner(i) {
			meant = append(meant, i)
		}
	}
	return meant
}

func (r *lineage) errGoingBack(later *earlier, target string) error {
	return fault.Local.Errorf("%w: this is version %d, and %s got version %d, so nothing was changed",
		ErrLaterVersion, r.wholeRecord().Number(), printable.Text(target), later.record.Number())
}

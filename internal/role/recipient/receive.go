package recipient

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync/atomic"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/record"
	"baton/internal/engine/download"
	"baton/internal/engine/machine"
	"baton/internal/files/dest"
	"baton/internal/home/memo"
	"baton/internal/system/awake"
	"baton/internal/system/wait"
)

// maxRechecks bounds the race with a program that keeps changing the files.
const maxRechecks = 2

// Receive writes a delivery into opts.Out, and retries after temporary failures until ctx ends. On success, every
// wanted byte is verified against the root and synced under its final name. For a whole package, a quorum of record
// nodes also has the receipt. After a failure or a kill, the same call resumes the work.
//
// If receiving a part completes the folder, Receive goes on to check all of it, and signs the receipt.
func Receive(ctx context.Context, opts Options) (Result, error) {
	defer awake.Hold()()
	part, err := receiveChosen(ctx, opts)
	if err != nil || !part.looksWhole {
		return part, err
	}
	whole, err := receiveChosen(ctx, Options{Home: opts.Home, Client: opts.Client, Progress: opts.Progress, Delivery: opts.Delivery, Records: opts.Records, Out: opts.Out, Hashed: opts.Hashed, unasked: true})
	if fault.Local.Has(err) {
		opts.Progress.Warn("every file is there now, but can't be signed for: " + err.Error())
		return part, nil
	}
	return whole, err
}

func receiveChosen(ctx context.Context, opts Options) (Result, error) {
	return inSession(ctx, opts, func(s *session) (Result, error) { return s.loadAndReceive(ctx) })
}

func (s *session) loadAndReceive(ctx context.Context) (Result, error) {
	if err := s.load(ctx); err != nil {
		return Result{}, s.nameLeftovers(err)
	}
	result, err := s.receive(ctx)
	if err != nil && (s.confirmed(ctx) != nil || ctx.Err() != nil) {
		return Result{}, context.Cause(ctx)
	} else if veto, ok := errors.AsType[vetoError](err); ok {
		return Result{}, veto.error
	} else if err != nil {
		return Result{}, s.nameLeftovers(s.explain(ctx, err))
	}
	return result, nil
}

// A vetoError is an error from [Options.Vet]. It rejects the command, so it is not recorded as a failure of the
// delivery.
type vetoError struct{ error }

func (e vetoError) Unwrap() error { return e.error }

// A reception is the operation of [Receive]. It fills the destination. If the package seems to be there already, it
// first compares the files, and fills the destination only if they differ and may be replaced.
type reception struct {
	*transfer
	dest     *dest.Dest
	marks    marks
	filling  *filling
	differs  differences
	compared download.Pieces // pieces that were found right under the final name
	path     string
	series   *dest.Series           // nil unless [reception.isUpdate]
	earlier  []*earlier             // the latest first
	later    []*earlier             // likewise, for a user who goes back
	laterIDs []delivery.ID          // of those, and of the later versions that the home has not received
	visited  map[string]fs.FileInfo // see [reception.visit]
	outdated bool                   // [reception.planOutdated] has found a file
	rechecks int                    // how often files were checked again because another program changed them

	interrupt context.Context // the command's own, which the end of the delivery does not end
	reporter  *tasks
	begun     wait.Signal // tells the reporter that the download begins
	leased    bool        // this run has put progress on record
	opened    atomic.Bool // the destination has passed its checks
	heldUp    atomic.Bool // it waits for another program's lock on the destination
	tally     atomic.Pointer[tally]
}

func (s *session) receive(ctx context.Context) (Result, error) {
	if s.me.Revoked {
		return Result{}, revoked(s.record)
	}
	t, err := s.rootlessTransfer()
	if err != nil {
		return Result{}, err
	}
	r := &reception{transfer: t, interrupt: ctx, reporter: newTasks(ctx), begun: wait.NewSignal(), visited: map[string]fs.FileInfo{}}
	if r.marks, err = openMarks(t.pkg.memo); err != nil {
		return Result{}, err
	}
	defer r.close()
	if !r.released() {
		r.reporter.spawn(r.report)
	}
	if err := s.loadLotRoots(ctx); err != nil {
		return Result{}, err
	}
	if err := t.run(ctx, r, len(s.Only)+len(s.Entries) == 0); err != nil {
		return Result{}, r.suggestUpdate(ctx, err)
	}
	extra, changes := r.nameExtra(ctx), r.dest.Changes()
	if r.filling != nil {
		r.filling.ledger.close() // Windows and FUSE keep the folder of a file that is open
	}
	if err := r.dest.Finish(); err != nil {
		r.Progress.Warn(err.Error())
	}
	p := r.pkg
	if p.only.All() {
		r.noteArrival(extra)
		r.discardParts()
	} else {
		_ = placesOf(r.Home, r.Delivery).Parts().Note(r.dest.PartialPath()) // it is only a hint where to look
	}
	result := Result{Delivery: r.Delivery, Root: r.record.Seal.Root, Bytes: p.only.Bytes(p.listing), Path: r.path, Complete: p.only.All(), Extra: extra, Sums: p.sums, Changes: changes}
	if !result.Complete && r.me.State != record.Complete {
		result.looksWhole = r.reportPart(ctx)
	} else if r.me.State == record.Complete && r.lacksLease() {
		r.signLastProgress(ctx, r.me.Step)
	}
	return result, nil
}

func (r *reception) close() {
	r.pkg.sums.stopTrail()
	if r.reporter.stop(); r.filling != nil {
		r.filling.ledger.close()
	}
	if r.dest != nil {
		r.published = r.dest.Published()
		_ = r.dest.Close() // it gives no error
	}
	r.marks.close()
}

func (r *reception) step(ctx context.Context, job machine.Job) (machine.Event, error) {
	switch job.(type) {
	case download.Prepare:
		return r.prepare(ctx)
	case download.Check:
		if r.filling != nil {
			return r.filling.recheck(ctx)
		}
		return r.compare(ctx)
	case download.Commit:
		if wrong := r.differs.take(r.pkg); len(wrong) > 0 {
			return r.replace(ctx, wrong)
		}
		err := r.commit(ctx)
		if changed, ok := errors.AsType[*dest.Changed](err); ok && r.rechecks < maxRechecks {
			return r.checkAgain(changed), nil
		}
		return download.Committed{}, err
	}
	r.reporter.stop()
	if !r.pkg.only.All() {
		return download.Ended{}, nil
	}
	return download.Ended{}, r.complete(ctx)
}

func (r *reception) store(ctx context.Context, index int, sealed []byte) (bool, error) {
	if r.filling != nil {
		return r.filling.write(ctx, index, sealed)
	}
	r.Progress.Advance(0)
	return false, r.differs.compare(ctx, r.pkg, index, sealed, r.Consent.ReplacesAny())
}

func (r *reception) prepare(ctx context.Context) (plan download.Plan, err error) {
	p := r.pkg
	if p.only, err = p.listing.Select(r.Only, r.Entries...); err != nil {
		return plan, err
	}
	if r.Vet != nil {
		if err := r.Vet(p.listing, p.only); err != nil {
			return plan, vetoError{err}
		}
	}
	if r.Consent, err = r.consentFor(p.listing); err != nil {
		return plan, vetoError{err}
	}
	if err := r.findLater(ctx); err != nil {
		return plan, err
	}
	r.limitConsent()
	partial := filepath.Join(r.Out, dest.PartialName(p.listing, dest.Options{Tag: r.Delivery.String(), Only: p.only}))
	r.halfMerged = dest.HalfMerged(partial)
	r.warnIfReplaced()
	if r.released() && r.lacksTarget() && dest.AwaitsTree(ctx, partial) { // opening would drop the plan, with nothing to receive in its place
		return plan, ended(r.record)
	}
	if err := r.findSeries(ctx); err != nil {
		return plan, err
	}
	places := placesOf(r.Home, r.Delivery)
	if err := places.CheckMounted(r.Out); err != nil {
		return plan, err
	}
	options := dest.Options{Tag: r.Delivery.String(), Consent: r.Consent, Series: r.series, Only: p.only, Warn: r.Progress.Warn, Wait: r.holdUp, Proceed: r.recordWatcher.lookIfStale}
	options.Interrupt, options.Scratch = r.interrupt, r.scratchBytes()
	options.Staging = func(folder string) { _ = places.Note(folder) } // note the folder now, in case the process is killed; the same call below reports a failure
	done := r.localPhase(ctx, "preparing the destination")
	r.dest, err = dest.Open(ctx, r.Out, p.listing, options)
	done()
	if way, is := errors.AsType[*dest.InTheWay](err); is && r.released() && (way.Blocked || len(way.Entries) > 0) {
		if err = ended(r.record); r.me.State == record.Complete { // the data is deleted, so those files can't be replaced; name them, since they may be damaged copies of what was received
			err = fmt.Errorf("%w\n%s", err, way.Error())
		}
		return plan, err
	} else if err != nil {
		return plan, err
	}
	r.noteFindings()
	r.useFiles(ctx, r.dest)
	r.opened.Store(true)
	// If the package is already there, a full disk under the home must not prevent its receipt.
	switch err := places.Note(r.dest.PartialPath()); {
	case r.dest.Existing():
		return download.Plan{Check: true}, nil
	case err != nil:
		return plan, err
	case r.released():
		if !r.halfMerged {
			_ = r.dest.Discard() // at worst a hidden folder stays
		}
		return plan, ended(r.record)
	}
	return r.fill(ctx)
}

func (r *reception) holdUp(why string) {
	r.heldUp.Store(why != "")
	r.Progress.Wait(why)
}

// replace deals with a tree under the final name that differs from the package.
func (r *reception) replace(ctx context.Context, wrong []dest.Difference) (plan download.Plan, err error) {
	switch {
	case !r.Consent.ReplacesAny():
		return plan, r.dest.Conflicts(wrong)
	case r.released():
		return plan, ended(r.record)
	}
	r.pkg.sums.awaitTrail() // no read may overlap with the next call
	if err := r.dest.Replace(ctx); err != nil {
		return plan, err
	}
	return r.fill(ctx)
}

// checkAgain plans to verify what another program has changed, and to repair it.
func (r *reception) checkAgain(changed *dest.Changed) download.Plan {
	r.rechecks++
	if r.filling == nil {
		r.Progress.Warn(changed.Error() + "\nthey are checked again")
		return download.Plan{Check: true}
	}
	r.Progress.Warn(changed.Error() + "\nthose parts are fetched again")
	return r.filling.planRepair(changed.Ranges)
}

func (r *reception) hasRead(bytes int64) {
	r.activity.Add(1)
	r.Progress.HasRead(bytes)
}

func (r *reception) commit(ctx context.Context) (err error) {
	if err := r.pkg.keepListing(); err != nil {
		return err
	}
	r.Progress.Rename("syncing")
	defer r.localWork(ctx)()
	r.pkg.sums.awaitTrail()
	r.keepLock()
	if sums := r.keepSums(); r.series != nil {
		r.series.This.Sums = sums
	}
	r.path, err = r.dest.Commit(ctx, func(ctx context.Context, files *dest.View, ranges []dest.Range) ([]dest.Range, error) {
		_, bytes := r.pkg.bytes(slices.Values(piecesOf(r.geometry, ranges)))
		r.Progress.Expect(bytes + r.dest.Reread())
		r.Progress.Rename("reading the files back")
		defer r.Progress.Rename("syncing")
		return r.readBack(ctx, files, ranges)
	})
	if r.Progress.Expect(0); err != nil {
		return err
	}
	if r.pkg.only.All() && r.judgesCuts() { // the receipt may never follow
		r.noteTree(r.pkg.memo, memo.Whole)
	}
	if r.filling != nil {
		r.filling.meter.finish()
	}
	r.recordWatcher.stop()
	if r.pkg.only.All() && r.me.State != record.Complete { // in an outage, the wait for the receipt begins here
		r.Progress.Phase(signing, 0)
	}
	return r.recordWatcher.lookIfStale(ctx)
}

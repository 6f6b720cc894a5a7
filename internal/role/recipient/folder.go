package recipient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"baton/internal/core/listing"
	"baton/internal/core/record"
	"baton/internal/engine/download"
	"baton/internal/engine/machine"
	"baton/internal/files/dest"
	"baton/internal/files/endpoint"
	"baton/internal/system/wait"
)

// A reception is an [intake] into a folder. If the package seems to be there already, it first compares the files,
// and fills the folder only if they differ and may be replaced.
type reception struct {
	*lineage
	dest     *dest.Dest
	differs  differences
	compared download.Pieces        // pieces that were found right under the final name
	series   *dest.Series           // see [reception.findSeries]
	visited  map[string]fs.FileInfo // see [reception.visit]
	outdated bool                   // [reception.planOutdated] has found a file

	interrupt context.Context // the command's own, which the end of the delivery does not end
}

// A folder is the [endpoint.Destination] of a reception.
type folder struct {
	*dest.Dest
	of *reception
}

func (f folder) Kept(r listing.Range) bool { return f.InPlace(r) }

func (folder) Horizon() int64 { return 0 }

func (f folder) Commit(ctx context.Context, check endpoint.Check) (string, error) {
	if series := f.of.series; series != nil {
		series.This.Sums = f.of.pkg.sums.ofFiles()
	}
	return f.Dest.Commit(ctx, ofViews(check))
}

func (f folder) Close() error {
	f.of.published = f.Published()
	return f.Dest.Close()
}

func ofViews(check endpoint.Check) dest.Check {
	return func(ctx context.Context, files *dest.View, ranges []dest.Range) ([]dest.Range, error) {
		return check(ctx, files, ranges)
	}
}

func intoFolder(ctx context.Context, in *intake) (Result, error) {
	r := &reception{lineage: &lineage{intake: in}, interrupt: ctx, visited: map[string]fs.FileInfo{}}
	if err := r.run(ctx, r, r.wantsAll()); err != nil {
		r.warnOfOldFiles()
		return Result{}, r.suggestUpdate(ctx, err)
	}
	extra, changes, oldFiles := r.nameExtra(ctx), r.dest.Changes(), r.dest.OldFiles()
	if r.filling != nil {
		r.filling.ledger.close() // Windows and FUSE keep the folder of a file that is open
	}
	if err := r.dest.Finish(); err != nil {
		r.Progress.Warn(err.Error())
	}
	p := r.pkg
	if p.only.All() {
		_ = arrivalsOf(r.Home, r.Delivery).Note(r.dest.PartialPath()) // it is only a hint where to look
		r.discardOutdated()
	} else {
		_ = placesOf(r.Home, r.Delivery).Parts().Note(r.dest.PartialPath()) // it is only a hint where to look
	}
	result := r.result()
	result.Extra, result.OldFiles, result.Changes = extra, oldFiles, changes
	if !result.Complete && r.me.State != record.Complete {
		result.looksWhole = r.reportPart(ctx)
	} else if r.me.State == record.Complete {
		r.signLastProgress(ctx, r.me.Step)
	}
	return result, nil
}

func (r *reception) step(ctx context.Context, job machine.Job) (machine.Event, error) {
	switch job.(type) {
	case download.Prepare:
		return r.prepare(ctx)
	case download.Check:
		if r.filling == nil {
			return r.compare(ctx)
		} else if err := r.readyToCheck(ctx); err != nil {
			return nil, err
		}
	case download.Commit:
		if wrong := r.differs.take(r.pkg); len(wrong) > 0 {
			return r.replace(ctx, wrong)
		}
	}
	return r.intake.step(ctx, job)
}

func (r *reception) store(ctx context.Context, index int, sealed []byte) (bool, error) {
	if r.filling != nil {
		return r.intake.store(ctx, index, sealed)
	}
	r.Progress.Advance(0)
	return false, r.differs.compare(ctx, r.pkg, index, sealed, r.Consent.ReplacesAny())
}

func (r *reception) prepare(ctx context.Context) (plan download.Plan, err error) {
	p := r.pkg
	if err := r.chooseWithConsent(ctx); err != nil {
		return plan, err
	}
	r.limitConsent()
	partial := filepath.Join(r.Out, dest.PartialName(p.listing, dest.Options{Tag: r.Delivery.String(), Only: p.only}))
	r.halfMerged = dest.HalfMerged(partial)
	r.warnIfReplaced(ctx)
	if err := cmp.Or(r.refuseGoingBack(), r.refuseOwnFolder()); err != nil {
		return plan, vetoError{err}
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
	r.into, r.reread = folder{r.dest, r}, r.dest.Reread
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
	return r.fillStage(ctx)
}

func (r *reception) holdUp(why string) {
	r.heldUp.Store(why != "")
	r.Progress.Wait(why)
}

// replace deals with a tree under the final name that differs from the package.
func (r *reception) replace(ctx context.Context, wrong []dest.Difference) (plan download.Plan, err error) {
	switch {
	case !r.Consent.ReplacesAny():
		return plan, r.dest.Conflicts(ctx, wrong)
	case r.released():
		return plan, ended(r.record)
	}
	r.pkg.sums.awaitTrail() // no read may overlap with the next call
	if err := r.dest.Replace(ctx); err != nil {
		return plan, err
	}
	return r.fillStage(ctx)
}

// fillStage goes on from what an earlier run has left in the hidden folder.
func (r *reception) fillStage(ctx context.Context) (plan download.Plan, err error) {
	state, err := r.dest.OpenState()
	if err != nil {
		return plan, err
	}
	l, err := newLedger(state, r.geometry.Pieces(), r.dest.Resumed())
	if err != nil {
		return plan, err
	}
	earlier := l.snapshot()
	checkLast := r.dest.Keep(func(yield func(dest.Range) bool) {
		filter(r.pkg.wanted(), earlier)(func(index int) bool { return yield(rangeOf(r.geometry, index)) })
	})
	r.dest.Follow(ctx, ofViews(r.readBack))
	return r.fill(outset{ledger: l, verified: r.compared, anyOrder: r.dest.TakesAnyOrder(), checkLast: checkLast, unread: r.dest.Unread()}), nil
}

// readyToCheck waits until the kept pieces may be read.
func (r *reception) readyToCheck(ctx context.Context) error {
	if written := r.filling.mayCheck; written != nil {
		if err := wait.Until(ctx, written); err != nil {
			return err
		}
	}
	defer r.localWork(ctx)()
	return r.dest.ReadyToCheck(ctx, ofViews(r.readBack))
}

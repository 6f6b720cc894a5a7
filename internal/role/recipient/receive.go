package recipient

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/core/record"
	"baton/internal/engine/download"
	"baton/internal/engine/machine"
	"baton/internal/files/endpoint"
	"baton/internal/system/awake"
	"baton/internal/system/wait"
)

// maxRechecks bounds the race with a program that keeps changing the files.
const maxRechecks = 2

// Receive writes a delivery into opts.Out or opts.Into, and retries after temporary failures until ctx ends. On success, every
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
	whole, err := receiveChosen(ctx, Options{Home: opts.Home, Client: opts.Client, Progress: opts.Progress, Delivery: opts.Delivery, Records: opts.Records, Out: opts.Out, Store: opts.Store, Hashed: opts.Hashed, unasked: true})
	if fault.Local.Has(err) {
		opts.Progress.Warn("every file is there now, but can't be signed for: " + err.Error())
		return part, nil
	}
	whole.OldFiles = cmp.Or(part.OldFiles, whole.OldFiles)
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

// An intake is the operation of [Receive], as far as it is the same for every destination. It fills one, holds the
// lease meanwhile, and signs the receipt. A [reception] adds what only a folder needs.
type intake struct {
	*transfer
	into     endpoint.Destination // once it is open
	reread   func() int64         // the bytes that its commit reads by itself
	marks    marks
	filling  *filling
	path     string
	rechecks int // how often files were checked again because another program changed them

	reporter *tasks
	begun    wait.Signal // tells the reporter that the download begins
	held     wait.Signal // see [intake.holdAtOnce]
	leased   bool        // this run has put progress on record
	lastStep int         // that it has reported
	opened   atomic.Bool // the destination has passed its checks
	heldUp   atomic.Bool // it waits for another program's lock on the destination, or may wait for a store
	tally    atomic.Pointer[tally]
}

func (s *session) receive(ctx context.Context) (Result, error) {
	if s.me.Revoked {
		return Result{}, revoked(s.record)
	} else if s.Into != nil && s.record.Patch() != nil {
		return Result{}, vetoError{fault.Usage.Errorf("this version borrows from an earlier one, and can only be received into a folder or a bucket")}
	}
	t, err := s.rootlessTransfer()
	if err != nil {
		return Result{}, err
	}
	r := &intake{transfer: t, reread: func() int64 { return 0 }, reporter: newTasks(ctx), begun: wait.NewSignal(), held: wait.NewSignal()}
	if r.marks, err = openMarks(t.pkg.memo); err != nil {
		return Result{}, err
	}
	defer r.close()
	if !r.released() {
		r.beginReports(ctx)
	}
	if err := s.loadLotRoots(ctx); err != nil {
		return Result{}, err
	} else if s.Store != nil {
		return intoStore(ctx, r)
	} else if s.Into == nil {
		return intoFolder(ctx, r)
	} else if err := r.run(ctx, r, r.wantsAll()); err != nil {
		return Result{}, err
	}
	result := r.result()
	if r.me.State == record.Complete || !result.Complete {
		r.signLastProgress(ctx, max(r.me.Step, r.stepOf(result.Bytes)))
	}
	return result, nil
}

// offDisk reports whether the destination is no folder.
func (o *Options) offDisk() bool { return o.Into != nil || o.Store != nil }

func (o *Options) wantsAll() bool { return len(o.Only)+len(o.Entries) == 0 }

func (r *intake) result() Result {
	p := r.pkg
	return Result{Delivery: r.Delivery, Root: r.record.Seal.Root, Bytes: p.only.Bytes(p.listing), Path: r.path, Complete: p.only.All(), Sums: p.sums}
}

func (r *intake) close() {
	r.pkg.sums.stopTrail()
	if r.reporter.stop(); r.filling != nil {
		r.filling.ledger.close()
	}
	if r.into != nil {
		_ = r.into.Close() // only its commit vouches for anything
	}
	r.marks.close()
}

func (r *intake) step(ctx context.Context, job machine.Job) (machine.Event, error) {
	switch job.(type) {
	case download.Prepare:
		return r.open(ctx)
	case download.Check:
		return r.filling.recheck(ctx)
	case download.Commit:
		err := r.commit(ctx)
		if changed, ok := errors.AsType[*endpoint.Changed](err); ok && r.rechecks < maxRechecks {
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

func (r *intake) store(ctx context.Context, index int, sealed []byte) (bool, error) {
	return r.filling.write(ctx, index, sealed)
}

// choose sets the wanted entries.
func (r *intake) choose() (err error) {
	p := r.pkg
	if p.only, err = p.listing.Select(r.Only, r.Entries...); err != nil {
		return err
	}
	if r.Vet != nil {
		if err := r.Vet(p.listing, p.only); err != nil {
			return vetoError{err}
		}
	}
	return nil
}

// open begins to fill the destination of [Options.Into].
func (r *intake) open(ctx context.Context) (plan download.Plan, err error) {
	if err := r.choose(); err != nil {
		return plan, err
	} else if r.released() {
		return plan, ended(r.record)
	}
	into, err := r.Into(ctx, r.pkg.listing, r.pkg.only)
	if err != nil {
		return plan, err
	}
	r.into = into
	r.useFiles(ctx, into)
	r.pkg.sums.parts = nil // only an update needs them, and such a destination gets none
	r.opened.Store(true)
	return r.fill(outset{ledger: blankLedger(r.geometry.Pieces())}), nil
}

// checkAgain plans to verify what another program has changed, and to repair it.
func (r *intake) checkAgain(changed *endpoint.Changed) download.Plan {
	r.rechecks++
	if r.filling == nil {
		r.Progress.Warn(changed.Error() + "\nthey are checked again")
		return download.Plan{Check: true}
	}
	r.Progress.Warn(changed.Error() + "\nthose parts are fetched again")
	return r.filling.planRepair(changed.Ranges)
}

func (r *intake) hasRead(bytes int64) {
	r.activity.Add(1)
	r.Progress.HasRead(bytes)
}

func (r *intake) commit(ctx context.Context) (err error) {
	if err := r.pkg.keepListing(); err != nil {
		return err
	}
	r.Progress.Rename("syncing")
	defer r.localWork(ctx)()
	r.pkg.sums.awaitTrail()
	r.keepLock()
	r.keepSums()
	r.path, err = r.into.Commit(ctx, func(ctx context.Context, files endpoint.Reader, ranges []listing.Range) ([]listing.Range, error) {
		_, bytes := r.pkg.bytes(slices.Values(piecesOf(r.geometry, ranges)))
		r.Progress.Expect(bytes + r.reread())
		r.Progress.Rename("reading the files back")
		defer r.Progress.Rename("syncing")
		return r.readBack(ctx, files, ranges)
	})
	if r.Progress.Expect(0); err != nil {
		return err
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

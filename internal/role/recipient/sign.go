package recipient

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"baton/internal/core/crypt"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/files/dest"
	"baton/internal/system/disk"
	"baton/internal/system/progress"
)

// signing is the phase that begins when all files are verified, synced and named. The web page matches its text.
const signing = "signing the receipt"

// lastCallsTimeout bounds the calls of a run that has failed.
const lastCallsTimeout = 10 * time.Second

func sign[T signed.Body](s *session, body T) signed.Message {
	return signed.Sign(s.Home.Key, s.Home.Network.ID, body)
}

// collect returns the package key. It first signs the statement "collected", unless that is already on record.
func (s *session) collect(ctx context.Context) (crypt.Key, error) {
	if s.me.Collected {
		return s.unwrap(ctx, s.me.PackageKey, s.record.Admitted.PackageKey)
	}
	collected := sign(s, statement.Collected{Delivery: s.Delivery, Time: s.clock.Now(ctx).UnixMilli()})
	wrapped, err := progress.Await(ctx, s.Progress, func() ([]byte, error) { return s.Records.Collect(ctx, s.Delivery, collected, s.me.PackageKey) })
	if err != nil {
		return crypt.Key{}, err
	}
	return crypt.Unwrap(wrapped, s.named, s.Delivery, s.record.Admitted.PackageKey)
}

// stepOf converts bytes to twentieths of the package. It never returns the last step, which only the receipt gives.
func (s *session) stepOf(bytes int64) int {
	return min(int(bytes*statement.ProgressSteps/max(s.geometry.ContentBytes, 1)), statement.ProgressSteps-1)
}

// signProgress puts a report of the running download on record.
func (r *intake) signProgress(ctx context.Context, step int, ago time.Duration) error {
	r.stepped, r.lastStep = true, step
	err := r.Records.Write(ctx, r.Delivery, r.progress(ctx, r.shownStep(step), r.download.Mark(false), ago))
	r.leased = r.leased || err == nil
	return err
}

// shownStep gives the last step for a user who has signed already, which the record shows as a second fetch.
func (r *intake) shownStep(step int) int {
	if r.me.State == record.Complete || r.lastSeen().State == record.Complete {
		return statement.ProgressSteps
	}
	return step
}

// lastReports returns the statements that end the download's lease, and the lease under which it has waited for its
// turn. There are none if it has fetched nothing and taken no lease. The reporter must have stopped.
func (r *intake) lastReports(ctx context.Context, step int) (reports []signed.Message) {
	downloads := takeEndedHolds(r.session)
	if r.reported || r.filling != nil || step > r.me.Step {
		downloads = append(downloads, r.download)
	}
	for _, download := range downloads {
		reports = append(reports, r.progress(ctx, r.shownStep(max(step, r.lastStep)), download.Mark(true), 0))
	}
	return reports
}

// signLastProgress ends a download that gives no receipt. The files are there, so a failure is only a warning.
func (r *intake) signLastProgress(ctx context.Context, step int) {
	ctx, cancel := context.WithTimeout(ctx, lastCallsTimeout)
	defer cancel()
	if reports := r.lastReports(ctx, step); len(reports) > 0 {
		r.warnUnrecorded(r.Records.Write(ctx, r.Delivery, reports...))
	}
}

func (r *intake) warnUnrecorded(err error) {
	if err != nil {
		r.Progress.Warn("how much you have received is not on record: " + err.Error())
	}
}

// lastSeen returns the user's entry in the record as it was last read in a download. Another command may have
// changed it.
func (s *session) lastSeen() record.Recipient {
	if line := s.seen.Load(); line != nil {
		return *line
	}
	return record.Recipient{}
}

// progress signs a progress statement. The statement is dated when the work last advanced, and ago says how long ago
// that was.
func (s *session) progress(ctx context.Context, step int, mark digest.Hash, ago time.Duration) signed.Message {
	s.reported = true
	return sign(s, statement.Progress{Delivery: s.Delivery, Seq: s.nextSeq(), Time: s.clock.Now(ctx).Add(-ago).UnixMilli(), Step: step, Mark: mark})
}

// reportPart signs for the share of the package that this part and earlier ones have left
// in the folder. It reports whether every entry seems to be there.
func (r *reception) reportPart(ctx context.Context) (looksWhole bool) {
	p := r.pkg
	present, err := dest.Present(ctx, r.path, p.listing)
	var bytes, off int64
	for i, entry := range p.listing.Entries {
		if p.only.Has(i) || err == nil && present[i] && r.marks.has(r.pieceAt(off+entry.Size/2)) { // test the middle piece, since the first may have been fetched for a neighbouring file
			bytes += entry.Size
		}
		off += entry.Size
	}
	return r.reportShare(ctx, bytes, err == nil && !slices.Contains(present, false))
}

// reportShare signs for so many bytes of the package, and returns looksWhole.
func (r *intake) reportShare(ctx context.Context, bytes int64, looksWhole bool) bool {
	if looksWhole { // the check of the whole goes on under this lease
		ctx, cancel := context.WithTimeout(ctx, lastCallsTimeout)
		defer cancel()
		r.warnUnrecorded(r.signProgress(ctx, r.stepOf(bytes), 0))
		leaveHold(r.session)
		return true
	}
	r.reported = r.reported || r.me.State == record.Failed // which a report outdates
	r.signLastProgress(ctx, r.stepOf(bytes))
	return false
}

func (s *session) nextSeq() int {
	s.me.NextSeq = max(s.me.NextSeq, s.lastSeen().NextSeq) + 1
	return s.me.NextSeq - 1
}

// complete puts the receipt on record, unless it is there. The end of the lease goes in the same write.
func (r *intake) complete(ctx context.Context) error {
	if r.me.State == record.Complete {
		return nil
	}
	r.Progress.Phase(signing, 0)
	statements := r.lastReports(ctx, r.me.Step)
	receipt := statement.Complete{Delivery: r.Delivery, Root: r.record.Seal.Root}
	if r.record.Admitted.Format == statement.Format1 {
		receipt.Time = r.clock.Now(ctx).UnixMilli()
	}
	statements = append(statements, sign(r.session, receipt))
	return r.Progress.Retry(ctx, func() error { return r.Records.Write(ctx, r.Delivery, statements...) })
}

// explain returns the error with which a failed run should end. If data has vanished, explain checks whether the
// delivery has ended meanwhile. It puts a permanent failure on record.
func (s *session) explain(ctx context.Context, cause error) error {
	failed := fault.Integrity.Has(cause) || fault.Local.Has(cause) && !s.unasked && !errors.Is(cause, dest.ErrBusy) && !disk.Passing(cause)
	if !failed && !fault.NotFound.Has(cause) {
		return cause
	}
	ctx, cancel := context.WithTimeout(ctx, lastCallsTimeout)
	defer cancel()
	if !fault.Local.Has(cause) {
		if err := s.whyEnded(ctx, cause); err != nil {
			return err
		}
	}
	before, _ := s.record.Recipient(s.Home.Key.ID())
	why := reasonOf(cause)
	onRecord := before.State == record.Failed && before.Failure == why && !s.stepped
	if failed && s.me.State != record.Complete && !onRecord {
		if err := s.Records.Write(ctx, s.Delivery, s.failure(why, s.clock.Now(ctx))); err != nil {
			s.Progress.Warn("the failure is not on record: " + err.Error())
		}
	}
	return cause
}

func (s *session) failure(why statement.Cause, at time.Time) signed.Message {
	seq := why.Seq(s.nextSeq())
	s.me.NextSeq = seq + 1
	return sign(s, statement.Failed{Delivery: s.Delivery, Seq: seq, Time: at.UnixMilli()})
}

// reasonOf returns what the sender is told of a failure.
func reasonOf(cause error) statement.Cause {
	switch {
	case fault.Integrity.Has(cause):
		return statement.BadData
	case dest.LacksRoom(cause):
		return statement.NoSpace
	case errors.Is(cause, syscall.EFBIG):
		return statement.FileTooLarge
	case errors.As(cause, new(dest.Unfit)):
		return statement.BadNames
	case errors.As(cause, new(*dest.InTheWay)):
		return statement.InTheWay
	}
	return statement.BadFolder
}

// whyEnded reads the record again, and returns the reason why it now forbids the download, or nil.
func (s *session) whyEnded(ctx context.Context, cause error) error {
	rec, err := s.Records.Read(ctx, s.Delivery)
	if barred := s.barred(rec, err); err != nil || barred != nil {
		return barred
	}
	if _, err := s.ownEntry(rec); err != nil {
		return err
	} else if errors.Is(cause, errReleased) {
		return ended(rec)
	}
	return nil
}

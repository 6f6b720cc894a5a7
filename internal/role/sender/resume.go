package sender

// A caller that has kept the id of an earlier try gives it as [Options.Resume]. If that delivery is
// handed off, the send reports it and needs no source.

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/placement"
	"baton/internal/core/record"
	"baton/internal/engine/tuning"
	"baton/internal/home/label"
	"baton/internal/role/sender/encode"
	"baton/internal/system/wait"
)

// ErrCancelled means that the delivery which a send was to resume has been cancelled.
var ErrCancelled = errors.New("this delivery was cancelled")

// openFirst opens the attempt that the send looks at first, if it has any: that of [Options.Resume], or the newest.
func (s *send) openFirst() error {
	s.putResumedFirst()
	if len(s.own) == 0 {
		return nil
	} else if err := s.reopen(s.own[0]); err != nil {
		return err
	}
	return s.scanAsBefore()
}

func (s *send) putResumedFirst() {
	if at := slices.IndexFunc(s.own, func(a *attempt) bool { return a.id() == s.Resume }); at > 0 {
		s.own = slices.Concat(s.own[at:at+1], s.own[:at], s.own[at+1:])
	}
}

// resumeFinished reports the delivery of [Options.Resume] if that is handed off, and refuses one that is not this command's.
func (s *send) resumeFinished(ctx context.Context) (_ Result, finished bool, _ error) {
	known, err := s.readOf(ctx, s.Resume)
	switch {
	case err != nil || known == nil:
		return Result{}, false, err
	case known.State == record.Cancelled:
		return Result{}, false, ErrCancelled
	case s.mayBeCancelled(known.ID):
		return Result{}, false, mayBeCancelled(known.ID)
	case known.State == record.Expired || s.inLeaseExtension(ctx, known):
		if s.recounts {
			return Result{}, false, errExpired(known.ID)
		}
		return Result{}, false, nil
	case s.attempt == nil || s.attempt.id() != known.ID:
		return Result{}, false, errResumesOther(known.ID, "is not one that this home has sent of these paths to these recipients")
	case known.Certificate == nil:
		return Result{}, false, nil
	case !s.choosesAs(s.attempt) && !s.hasFiles(ctx):
		return Result{}, false, errResumesOther(known.ID, "has other files than this send takes")
	}
	written := label.Of(s.Home, known.ID)
	if _, then, err := s.keptListing(); err != nil {
		return Result{}, false, err
	} else if then != nil {
		written.Title, written.Note = then.Title, then.Note
	} else if written == (label.Label{}) { // the home has lost both
		written.Title, written.Note = s.Title, s.Note
	}
	if err := s.checkRequest(s.attempt, written.Title, written.Note); err != nil {
		return Result{}, false, err
	}
	s.earlier, s.Again = known, false // it has made its delivery
	if s.Spent {
		s.own, s.elsewhere, s.spent = s.own[:1], nil, known
	}
	return s.awaitCopies(ctx, known, true)
}

func errExpired(id delivery.ID) error { return errors.New("delivery " + id.Short() + " has expired") }

func errResumesOther(id delivery.ID, how string) error {
	return fault.WithHint(fault.Usage.Errorf("delivery %s, which was to be resumed, %s", id.Short(), how), "send without resuming it")
}

// awaitCopies waits for the relays to repair a delivery that this run can't upload. It returns with finished false
// if the run may have the files and seems to, or if it may make a new delivery and only an upload would help.
func (s *send) awaitCopies(ctx context.Context, known *record.Record, mayHaveFiles bool) (_ Result, finished bool, _ error) {
	for ; ; mayHaveFiles = false {
		result, held, err := s.count(ctx, known)
		if err != nil || result.Safe || result.Delivered {
			return result, err == nil, err
		}
		if !s.Spent && held.Verdict != placement.Short && held.Verdict != custody.Unknown || mayHaveFiles && s.hasFiles(ctx) {
			return Result{}, false, nil
		}
		why := shortage(known, held) + ", and this send does not have its files to upload"
		if held.Verdict == placement.Lost {
			return Result{}, false, fault.WithHint(fault.Later.Errorf("%s", why), "it recovers if its relays return, or with `baton heal "+known.ID.Short()+" PATH` and a copy of its files")
		}
		s.Progress.Wait(why)
		if err := wait.Sleep(ctx, tuning.ReceiptLife); err != nil {
			return Result{}, false, err
		}
		if known, err = s.editor().own(ctx, known.ID); err != nil {
			return Result{}, false, err
		}
	}
}

// hasFiles reports whether the source is there, and lists the attempt's files.
func (s *send) hasFiles(ctx context.Context) bool {
	if s.scan(ctx, nil) != nil {
		return false
	}
	then, _ := s.adoptListing()
	return then != nil
}

// checkResumedSource makes sure that the source is still that of a delivery which was found finished without a look at it.
func (s *send) checkResumedSource(ctx context.Context, id delivery.ID) error {
	other := fault.Local.Errorf("delivery %s is handed off, but the source is not known to be what it was then", id.Short())
	if err := s.scan(ctx, s.Progress.Warn); err != nil {
		return err
	}
	if then, err := s.adoptListing(); then == nil {
		return cmp.Or(err, other)
	}
	e, err := s.newEncoder()
	if err == nil {
		err = s.matchBytes(ctx, func() error { return s.compareBytes(ctx, e, s.earlier) })
	}
	if errors.Is(err, encode.ErrChanged) {
		return other
	}
	return err
}

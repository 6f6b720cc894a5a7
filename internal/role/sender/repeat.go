package sender

import (
	"context"
	"errors"
	"fmt"
	"time"

	"baton/internal/core/custody"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/merkle"
	"baton/internal/core/placement"
	"baton/internal/core/record"
	"baton/internal/engine/tuning"
	"baton/internal/role/recipient"
	"baton/internal/system/wait"
)

// ErrCancelled means that the delivery which a send was to resume has been cancelled.
var ErrCancelled = errors.New("this delivery was cancelled")

// finishedElsewhere looks at the delivery of [Options.Resume]. It needs no source.
func (s *send) finishedElsewhere(ctx context.Context) (_ Result, finished bool, _ error) {
	known, err := s.readOf(ctx, s.Resume)
	switch {
	case err != nil || known == nil:
		return Result{}, false, err
	case known.State == record.Cancelled:
		return Result{}, false, ErrCancelled
	case s.mayBeCancelled(known.ID):
		return Result{}, false, mayBeCancelled(known.ID)
	case known.Certificate == nil || known.State == record.Expired || s.inOvertime(ctx, known):
		return Result{}, false, nil
	}
	if other, err := s.takesOtherFiles(ctx, known.ID); err != nil || other && s.Edits == known.ID {
		return Result{}, false, err
	} else if other {
		return Result{}, false, errResumesOther(known.ID, "has other files than this send takes")
	}
	s.Again = false // it has made its delivery
	own := s.attempt != nil && s.attempt.id() == known.ID
	switch {
	case s.Edits != known.ID && checkLive(known) == nil && (s.Copies > known.Admitted.Copies || !allows(s.Holders, known.Admitted.Holders)):
		err = fault.Usage.Errorf("delivery %s, which was to be resumed, has %d copies on any %s for life", known.ID.Short(), known.Admitted.Copies, known.Admitted.Holders)
	case !own || checkLive(known) != nil:
		s.earlier, err = known, s.checkResumed(known)
	case s.tookOver: // which needs the source
		return Result{}, false, nil
	default:
		known, err = s.followResumed(ctx, known)
	}
	if errors.Is(err, errStartAnew) {
		return Result{}, false, nil
	} else if err != nil {
		return Result{}, false, err
	}
	return s.awaitCopies(ctx, known, own)
}

// checkResumed refuses a delivery that this command can't edit, and which is for others than it names.
func (s *send) checkResumed(known *record.Record) error {
	others := s.addressees().missing(known, false)
	a := s.attempt
	if a == nil || a.id() != known.ID {
		_, a, _ = s.findJournal(known.ID) // without it, the record is all that is known
	}
	if others.empty() && checkLive(known) == nil && a != nil && a.Request != nil {
		dropped := a.Request.everyone().without(s.addressees())
		others = dropped.without(dropped.missing(known, true))
	}
	if others.empty() {
		return s.checkResumedTerms(known, a)
	}
	err := fault.Usage.Errorf("delivery %s, which was to be resumed, differs from this send in its recipients: %s", known.ID.Short(), others.describe(s.Home))
	return fault.WithHint(err, "edit that delivery, or send without resuming it")
}

// followResumed is [send.follow] for a delivery that no other may replace.
func (s *send) followResumed(ctx context.Context, known *record.Record) (*record.Record, error) {
	if s.earlier = known; s.lastRequest().isLike(s.request()) {
		return known, nil
	}
	if err := s.checkExact(ctx, known); err != nil {
		return nil, err
	}
	if why, err := s.unfit(ctx, known); err != nil {
		return nil, err
	} else if why != "" {
		return nil, fault.Usage.Errorf("delivery %s, which was to be resumed, %s", known.ID.Short(), why)
	}
	return s.follow(ctx, known)
}

// awaitCopies waits for the relays to repair a delivery that this run can't upload. It is
// not finished if the run can, or if only an upload would help.
func (s *send) awaitCopies(ctx context.Context, known *record.Record, own bool) (_ Result, finished bool, _ error) {
	for first := true; ; first = false {
		result, held, err := s.count(ctx, known)
		if err != nil || result.Safe || result.Delivered {
			return result, err == nil, err
		}
		if held.Verdict != placement.Short && held.Verdict != custody.Unknown || first && own && s.hasFiles(ctx) {
			return Result{}, false, nil
		}
		s.Progress.Wait(shortage(known, held) + ", and this send does not have its files to upload")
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
	same, err := s.adoptListing()
	return same && err == nil
}

func shortage(known *record.Record, held recipient.CustodyReport) string {
	if held.Verdict == custody.Unknown {
		return fmt.Sprintf("relays that hold delivery %s do not answer, and a part of it shows %d of its %d copies", known.ID.Short(), min(held.MinCopies, held.Wanted), held.Wanted)
	}
	return fmt.Sprintf("delivery %s is %s: a part of it has %d of its %d copies", known.ID.Short(), held.Verdict, held.MinCopies, held.Wanted)
}

// repeat reports a delivery that an earlier run was told is safe, after uploading the copies that it lacks.
func (s *send) repeat(ctx context.Context, e *encoder, known *record.Record) (result Result, err error) {
	defer func() { result.Repeated = result.Delivery == known.ID }()
	result, held, err := s.count(ctx, known)
	if err != nil || result.Safe || result.Delivered {
		return result, err
	}
	s.Progress.Warn(shortage(known, held) + "; uploading what is missing")
	began := time.Now()
	if err := s.matchRoot(ctx, e, known.Certificate.Root); errors.Is(err, errChanged) {
		return Result{}, s.startAnew(ctx, known, otherBytes)
	} else if err != nil {
		return Result{}, err
	}
	if wait.Since(began) > tuning.ReceiptLife { // the relays may have repaired it meanwhile
		if result, held, err = s.count(ctx, known); err != nil || result.Safe || result.Delivered {
			return result, err
		}
	}
	for n, holder := range held.Holders {
		if err := s.journal.putRelay(n, holder.ID); err != nil {
			return Result{}, err
		}
	}
	return s.handOff(ctx, known)
}

// matchRoot returns errChanged unless the source gives root. It sends nothing, and
// leaves the hashes of all rows in the journal.
func (s *send) matchRoot(ctx context.Context, e *encoder, root digest.Hash) error {
	if err := s.encodeRest(ctx, e); err != nil {
		return err
	}
	var lots []digest.Hash
	for stripe := range e.g.Stripes() {
		roots, err := e.roots(stripe)
		if err != nil {
			return err
		}
		lots = append(lots, roots.Roots...)
	}
	if merkle.Root(e.id, lots) != root {
		return errors.Join(errChanged, s.journal.forgetRows())
	}
	return nil
}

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
	"baton/internal/engine/upload"
	"baton/internal/role/recipient"
	"baton/internal/system/progress"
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
	case known.Certificate == nil || known.State == record.Expired:
		return Result{}, false, nil
	}
	s.Again = false // it has made its delivery
	result, held, err := s.count(ctx, known)
	neverTold := s.attempt != nil && s.attempt.id() == known.ID && !s.attempt.HandedOff
	finished = result.Safe || result.Delivered || held.Verdict == placement.Short && !neverTold
	if finished {
		s.earlier = known
	}
	return result, finished, err
}

// repeat reports a delivery that an earlier run was told is safe, after uploading what is endangered.
func (s *send) repeat(ctx context.Context, e *encoder, known *record.Record) (Result, error) {
	result, held, err := s.count(ctx, known)
	result.Repeated = true
	if err != nil || result.Safe || result.Delivered || held.Verdict == placement.Short {
		return result, err
	}
	s.Progress.Warn(fmt.Sprintf("delivery %s is %s: a part of it has %d of its %d copies; uploading what is missing", known.ID.Short(), held.Verdict, held.MinCopies, held.Wanted))
	if err := s.matchRoot(ctx, e, known.Certificate.Root); errors.Is(err, errChanged) {
		return Result{}, s.startAnew(ctx, known, otherBytes)
	} else if err != nil {
		return Result{}, err
	}
	for n, holder := range held.Holders {
		if err := s.journal.putRelay(n, holder.ID); err != nil {
			return Result{}, err
		}
	}
	result, err = s.handOff(ctx, known)
	result.Repeated = result.Delivery == known.ID
	return result, err
}

// count returns the result for a delivery that is certified, by what its holders show now.
// Beside the upload's own roll call, it is the only way to [Result.Safe].
func (s *send) count(ctx context.Context, known *record.Record) (result Result, held recipient.CustodyReport, err error) {
	result = resultOf(known.Admitted, known.Certificate.Root)
	result.Bytes, result.Delivered = known.Bytes(), known.Arrived()
	s.Progress.Name(known.ID.String())
	if result.Delivered && checkLive(known) != nil {
		return result, held, nil
	}
	s.Progress.Phase("asking the holders", 0)
	quiet := progress.New(s.Progress.Warn) // to ask again is no progress
	life := tuning.ReceiptLife
	err = s.Progress.Retry(ctx, func() (err error) {
		began := time.Now()
		held, err = recipient.Custody(ctx, recipient.Options{Home: s.Home, Client: s.Client, Progress: quiet, Delivery: known.ID, Records: s.records})
		result.judgedAt = time.Now()
		switch took := wait.Since(began); {
		case err != nil:
			return err
		case held.Verdict == custody.Unknown && !result.Delivered:
			return fault.Later.Errorf("the relays that hold delivery %s do not answer", known.ID.Short())
		case held.Verdict == placement.Safe && took > life:
			life = upload.ReceiptLife(took)
			return fault.Later.Errorf("the holders' answers are too old to count")
		}
		return nil
	})
	if err == nil && held.Released { // since known was read
		if known, err = s.editor().own(ctx, known.ID); err == nil && !known.Arrived() {
			err = checkLive(known)
		}
		result.Delivered = err == nil
		return result, held, err
	}
	result.Copies, result.Safe = min(held.MinCopies, held.Wanted), held.Verdict == placement.Safe
	return result, held, err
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

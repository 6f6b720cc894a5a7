package recipient

import (
	"context"
	"errors"
	"time"

	"baton/internal/core/crypt"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/merkle"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/system/progress"
	"baton/internal/system/wait"
)

const (
	// reportEvery keeps a quick transfer from signing every step.
	reportEvery = 500 * time.Millisecond
	// reportBytes keeps the statements under a thousandth of a small package.
	reportBytes = 4 << 20
	// farewellTimeout bounds the calls of a run that has failed.
	farewellTimeout = 10 * time.Second
)

func sign[T signed.Body](s *session, body T) signed.Message {
	return signed.Sign(s.Home.Key, s.Home.Network.ID, body)
}

// collect signs for the package key, unless that is on record, and gets it.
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

// report signs progress until ctx ends. A step is noted in the ledger before it
// leaves, so no run signs it again for being new, even if it reached too few nodes
// to be read. A long step is signed again while it advances, which holds off an expiry and shows that it has not stalled.
// A run for part of the package signs only for that, and no new step.
func (s *session) report(ctx context.Context, m *meter, l *ledger, whole bool) {
	var signedAt time.Time
	var signedBytes int64
	if s.record.Expires == 0 {
		signedAt = time.Now()
	}
	for last := max(s.me.Step, l.step()); wait.Sleep(ctx, reportEvery) == nil; {
		step, bytes := m.step(), m.verifiedBytes()
		if whole && step > last && (signedBytes == 0 || bytes >= signedBytes+reportBytes) && l.setStep(step) == nil {
			last = step
		} else if bytes == signedBytes || time.Since(signedAt) < s.record.Patience(s.Home.Network)/3 {
			continue
		}
		signedAt, signedBytes = time.Now(), bytes
		body := statement.Progress{
			Delivery: s.Delivery, Seq: s.nextSeq(), Time: s.clock.Now(ctx).UnixMilli(), Step: last,
			Verified: merkle.Subset(s.Delivery, m.lots(), func(lot int) digest.Hash { return s.lotRoots[lot] }),
		}
		_ = s.Records.Write(ctx, s.Delivery, sign(s, body)) // the next step or the completion says more
	}
}

func (s *session) nextSeq() int {
	s.me.NextSeq++
	return s.me.NextSeq - 1
}

// complete puts the receipt on record, unless it is there.
func (s *session) complete(ctx context.Context) error {
	if s.me.State == record.Complete {
		return nil
	}
	s.Progress.Phase("signing the receipt", 0)
	receipt := statement.Complete{Delivery: s.Delivery, Root: s.record.Seal.Root}
	if s.record.Admitted.Format == statement.Format1 {
		receipt.Time = s.clock.Now(ctx).UnixMilli()
	}
	m := sign(s, receipt)
	return s.Progress.Retry(ctx, func() error { return s.Records.Write(ctx, s.Delivery, m) })
}

// explain returns the error that a failed run should end with. Data that has
// vanished may have been cancelled meanwhile; if not, the failure goes on record.
func (s *session) explain(ctx context.Context, cause error) error {
	if !fault.Integrity.Has(cause) && !fault.NotFound.Has(cause) {
		return cause
	}
	ctx, cancel := context.WithTimeout(ctx, farewellTimeout)
	defer cancel()
	if rec, err := s.Records.Read(ctx, s.Delivery); err == nil {
		if _, err := s.standing(rec); err != nil {
			return err
		} else if errors.Is(cause, errReleased) {
			return ended(rec)
		}
	}
	before, _ := s.record.Recipient(s.Home.Key.ID())
	onRecord := before.State == record.Failed && before.NextSeq == s.me.NextSeq // progress since would outdate it
	if fault.Integrity.Has(cause) && s.me.State != record.Complete && !onRecord {
		failed := statement.Failed{Delivery: s.Delivery, Seq: s.nextSeq(), Time: s.clock.Now(ctx).UnixMilli()}
		if err := s.Records.Write(ctx, s.Delivery, sign(s, failed)); err != nil {
			s.Progress.Warn("the failure is not on record: " + err.Error())
		}
	}
	return cause
}

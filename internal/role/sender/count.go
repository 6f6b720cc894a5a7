package sender

import (
	"context"
	"time"

	"baton/internal/core/custody"
	"baton/internal/core/fault"
	"baton/internal/core/placement"
	"baton/internal/core/record"
	"baton/internal/engine/tuning"
	"baton/internal/role/recipient"
	"baton/internal/system/progress"
	"baton/internal/system/wait"
)

const countingPhase = "asking the holders"

// count asks the holders of a certified delivery what they have now, and returns the send's result. Apart from the
// upload's own roll call, nothing else sets [Result.Safe].
func (s *send) count(ctx context.Context, known *record.Record) (result Result, held recipient.CustodyReport, err error) {
	result = resultOf(known.Admitted, known.Certificate.Root, known.Whole().ContentBytes)
	result.Delivered, result.Expires = known.Arrived(), known.ExpiresAt
	s.Progress.Name(known.ID.String())
	if result.Delivered && checkLive(known) != nil {
		return result, held, nil
	}
	if s.Progress.Snapshot().Phase != countingPhase {
		s.Progress.Phase(countingPhase, 0)
	}
	quiet := progress.New(s.Progress.Warn) // asking again must not count as progress
	err = s.Progress.Retry(ctx, func() (err error) {
		counting, stop := context.WithCancel(ctx)
		defer stop()
		began, pauses := time.Now(), wait.Pauses(counting, time.Second, wait.Since)
		held, err = recipient.Custody(ctx, recipient.Options{Home: s.Home, Client: s.Client, Progress: quiet, Delivery: known.ID, Records: s.records})
		paused := pauses()
		awake, life := wait.Since(began)-paused, tuning.ReceiptLife
		if awake > life { // the user's line is slow
			life = min(life+awake, tuning.LongestLife)
		}
		switch result.lapses = began.Add(life); {
		case err != nil || held.Verdict != placement.Safe:
		case awake > life:
			held.Verdict = custody.Unknown // an upload's roll call may be quicker
		case wait.Since(result.lapses) > 0:
			return fault.Later.Errorf("the holders' answers are too old to count")
		}
		return err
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

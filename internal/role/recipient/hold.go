package recipient

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/record"
	"baton/internal/core/statement"
	"baton/internal/system/wait"
)

// holdCalls has the semaphores of [holdCallsOf], by the home's folder.
var holdCalls sync.Map

// holdCallsOf returns what bounds the calls of all of a home's waiting deliveries together, so that they leave the
// bandwidth to the running download.
func holdCallsOf(home string) *semaphore.Weighted {
	calls, _ := holdCalls.LoadOrStore(home, semaphore.NewWeighted(8))
	return calls.(*semaphore.Weighted)
}

// Hold renews the lease of a receive that waits for its turn, as a running receive does, so that the data is not
// deleted meanwhile. It runs until ctx ends. It fetches nothing and collects no key, and leaves any error for the
// receive to report.
func Hold(ctx context.Context, opts Options) {
	h := &holding{session: plainSession(opts), began: time.Now()}
	renewal, calls := record.LeaseDuration(h.Home.Network)/3, holdCallsOf(h.Home.Dir)
	for pause := time.Duration(0); wait.Sleep(ctx, pause) == nil && calls.Acquire(ctx, 1) == nil; {
		switch err := h.renew(ctx); {
		case fault.Later.Has(err):
			pause = min(renewal/10, firstLook)
		case time.Since(h.began) < firstLook:
			pause = min(renewal, firstLook)
		default:
			pause = renewal
		}
		calls.Release(1)
	}
}

// A holding is one call of [Hold].
type holding struct {
	*session
	began time.Time
}

// renew renews the lease. For a short wait it signs nothing, unless the data's deletion is near, or would be once
// another receive has signed for the user.
func (h *holding) renew(ctx context.Context) (err error) {
	if h.record, err = h.Records.Read(ctx, h.Delivery); err != nil {
		return err
	} else if h.me, err = h.ownEntry(h.record); err != nil || h.me.Revoked || h.released() {
		return err
	} else if time.Since(h.began) < firstLook && !h.keptBriefly() && !h.deletionNear(ctx) {
		return nil
	}
	ago := time.Since(h.began)
	if h.me.State == record.Receiving { // another receive may be advancing
		ago = min(ago, max(h.clock.Now(ctx).Sub(h.me.Time), 0))
	}
	return h.signHold(ctx, ago)
}

// agreed returns the record as a quorum has it. The session must be confirmed.
func (s *session) agreed() *record.Record {
	if s.SingleNodeRead != nil {
		return s.SingleNodeRead.Whole
	}
	return s.record
}

// deletionNear reports whether the data may be deleted within one lease's time, unless progress is signed. The
// session must be confirmed.
func (s *session) deletionNear(ctx context.Context) bool {
	r, timeout := s.agreed(), record.LeaseDuration(s.Home.Network)
	awaited := s.me.Pending() && s.me.Team == ""
	if !awaited && r.Keep < timeout { // another's receipt may be the last
		return true
	}
	near := func(end time.Time) bool {
		return end.IsZero() || r.Admitted.Format == statement.Format1 || end.Sub(s.clock.Now(ctx)) < timeout
	}
	return r.Expires != 0 && near(r.ExpiresAt) || r.State == record.Delivered && near(r.KeptUntil)
}

// signHold renews the lease for a receive that has not advanced. If the user's state is a failure, it stays so,
// with its date.
func (s *session) signHold(ctx context.Context, ago time.Duration) error {
	step := min(s.me.Step, statement.ProgressSteps-1)
	if s.me.State == record.Complete {
		step = statement.ProgressSteps
	}
	progress := s.progress(ctx, step, delivery.LotSet{}, ago)
	if s.me.State != record.Failed {
		return s.Records.Write(ctx, s.Delivery, progress)
	}
	return s.Records.Write(ctx, s.Delivery, progress, s.failure(s.me.Failure, s.me.Time))
}

// keptBriefly reports whether the keep period is shorter than a lease. Another receive with the user's key could
// then get the data deleted soon, by signing the receipt.
func (s *session) keptBriefly() bool { return s.agreed().Keep < record.LeaseDuration(s.Home.Network) }

// holdAtOnce takes a lease before the download begins, if the data may be deleted by then.
func (r *reception) holdAtOnce(ctx context.Context) {
	for due := r.keptBriefly() || r.deletionNear(ctx); due; {
		err := r.signHold(ctx, 0)
		r.leased, due = err == nil, fault.Later.Has(err) && wait.Sleep(ctx, reportEvery) == nil
	}
}

// lacksLease reports whether a download has ended before its lease was on record. The reporter must have stopped.
func (r *reception) lacksLease() bool { return r.filling != nil && !r.leased }

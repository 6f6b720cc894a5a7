package recipient

import (
	"cmp"
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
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

// A holdKey is a delivery in a home.
type holdKey struct {
	home     string
	delivery delivery.ID
}

// endedHolds has the leases that this process has kept for a receive to come. That receive ends them with its own.
var endedHolds = struct {
	sync.Mutex
	leases map[holdKey][]statement.DownloadID
}{leases: map[holdKey][]statement.DownloadID{}}

// maxEndedHolds bounds those of one delivery. Time ends the others.
const maxEndedHolds = 4

// leaveHold leaves the lease of s, which signs no more, to the delivery's next receive.
func leaveHold(s *session) {
	endedHolds.Lock()
	defer endedHolds.Unlock()
	if key := (holdKey{s.Home.Dir, s.Delivery}); s.reported {
		earlier := endedHolds.leases[key]
		endedHolds.leases[key] = append(earlier[max(0, len(earlier)+1-maxEndedHolds):], s.download)
	}
}

func takeEndedHolds(s *session) []statement.DownloadID {
	endedHolds.Lock()
	defer endedHolds.Unlock()
	key := holdKey{s.Home.Dir, s.Delivery}
	defer delete(endedHolds.leases, key)
	return endedHolds.leases[key]
}

// Hold renews the lease of a receive that waits for its turn, as a running receive does, so that the data is not
// deleted meanwhile. It runs until ctx ends. It fetches nothing and collects no key, and leaves any error for the
// receive to report. paused says that the receive only waits for others, and is not held up by a fault.
func Hold(ctx context.Context, opts Options, paused bool) {
	h := &holding{session: plainSession(opts), began: time.Now(), paused: paused}
	defer leaveHold(h.session)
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
	began, tried time.Time // tried is when it last signed a renewal
	paused       bool
}

// renew renews the lease. For a short wait it signs nothing, unless the data's deletion is near, or would be once
// another receive has signed for the user.
//
// While no quorum answers, it goes by its last read. A renewal that reaches too few nodes to be read still keeps them
// from voting for the release.
func (h *holding) renew(ctx context.Context) error {
	known, unread := h.Records.Read(ctx, h.Delivery)
	if unread == nil {
		h.record = known
	} else if h.record == nil || !fault.Later.Has(unread) || time.Since(h.tried) < record.LeaseDuration(h.Home.Network)/30 {
		return unread
	}
	me, err := h.ownEntry(h.record)
	me.NextSeq = max(me.NextSeq, h.me.NextSeq)
	if h.me = me; err != nil || h.me.Revoked || h.released() {
		return cmp.Or(unread, err)
	} else if time.Since(h.began) < firstLook && !h.needsLeaseAtOnce(ctx, h.record) {
		return unread
	}
	h.tried = time.Now()
	return cmp.Or(h.sign(ctx), unread)
}

func (h *holding) sign(ctx context.Context) error {
	if h.paused {
		return h.signHold(ctx, h.download.PausedMark(), 0)
	}
	ago := time.Since(h.began)
	if h.me.State == record.Receiving { // another receive may be advancing
		ago = min(ago, max(h.clock.Now(ctx).Sub(h.me.Time), 0))
	}
	return h.signHold(ctx, h.download.Mark(false), ago)
}

// agreed returns the record as a quorum has it. The session must be confirmed.
func (s *session) agreed() *record.Record {
	if s.SingleNodeRead != nil {
		return s.SingleNodeRead.Whole
	}
	return s.record
}

// needsLeaseAtOnce reports whether, by r, the data may be deleted within one lease's time unless progress is signed.
// With a short keep period that is always so, since another receive with the user's key may sign the last receipt.
func (s *session) needsLeaseAtOnce(ctx context.Context, r *record.Record) bool {
	timeout := record.LeaseDuration(s.Home.Network)
	if r.Keep < timeout {
		return true
	}
	near := func(end time.Time) bool {
		return end.IsZero() || r.Admitted.Format == statement.Format1 || end.Sub(s.clock.Now(ctx)) < timeout
	}
	return r.Expires != 0 && near(r.ExpiresAt) || r.State == record.Delivered && near(r.KeptUntil)
}

// signHold renews the lease for a receive that has not advanced. If the user's state is a failure, it stays so,
// with its date.
func (s *session) signHold(ctx context.Context, mark digest.Hash, ago time.Duration) error {
	step := min(s.me.Step, statement.ProgressSteps-1)
	if s.me.State == record.Complete {
		step = statement.ProgressSteps
	}
	progress := s.progress(ctx, step, mark, ago)
	if s.me.State != record.Failed {
		return s.Records.Write(ctx, s.Delivery, progress)
	}
	return s.Records.Write(ctx, s.Delivery, progress, s.failure(s.me.Failure, s.me.Time))
}

// holdAtOnce takes a lease if the data may be deleted before the download has signed any progress. It raises r.held
// after the first try. The session must be confirmed.
func (r *intake) holdAtOnce(ctx context.Context) {
	for due := r.needsLeaseAtOnce(ctx, r.agreed()); due; {
		err := r.signHold(ctx, r.download.Mark(false), 0)
		r.leased = err == nil
		r.held.Raise()
		due = fault.Later.Has(err) && wait.Sleep(ctx, reportEvery) == nil
	}
	r.held.Raise()
}

// beginReports starts the reporter. If the data may be deleted soon, it returns only once the lease has been asked for,
// so that nothing is collected or fetched without it.
func (r *intake) beginReports(ctx context.Context) {
	waits := r.needsLeaseAtOnce(ctx, r.record)
	if r.reporter.spawn(r.report); waits {
		r.held.Await(ctx) // if ctx has ended, the next step says so
	}
}

package recipient

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/record"
	"baton/internal/core/statement"
	"baton/internal/home/memo"
	"baton/internal/system/wait"
)

// However many deliveries wait, they leave the download the link.
var holdCalls = semaphore.NewWeighted(8)

// Hold gives a receive that waits for its turn the overtime of one that runs, until ctx ends.
// It fetches nothing and collects no key. Whatever is wrong is left for the receive to say.
func Hold(ctx context.Context, opts Options) {
	h := &holding{session: plainSession(opts), began: time.Now()}
	defer h.leave()
	_, _ = h.join() // before any call has its turn; renew tries again
	renewal := record.Patience(h.Home.Network) / 3
	for pause := time.Duration(0); wait.Sleep(ctx, pause) == nil && holdCalls.Acquire(ctx, 1) == nil; {
		switch err := h.renew(ctx); {
		case fault.Later.Has(err):
			pause = min(renewal/10, firstLook)
		case time.Since(h.began) < firstLook:
			pause = min(renewal, firstLook)
		default:
			pause = renewal
		}
		holdCalls.Release(1)
	}
}

// A holding is one call of [Hold].
type holding struct {
	*session
	began time.Time
	quit  func() // its place among the home's receives, which would else end the hold with their receipt
}

// renew signs nothing for a short wait, unless the release is near.
func (h *holding) renew(ctx context.Context) (err error) {
	if h.record, err = h.Records.Read(ctx, h.Delivery); err != nil {
		return err
	} else if h.me, err = h.standing(h.record); err != nil || h.me.Revoked || h.released() {
		return err
	} else if time.Since(h.began) < firstLook && !h.releaseNear(ctx) {
		return nil
	}
	c, err := h.join()
	if err != nil {
		return err
	}
	ago := time.Since(h.began)
	if h.me.State == record.Receiving { // another receive may be advancing
		ago = min(ago, max(h.clock.Now(ctx).Sub(h.me.Time), 0))
	}
	return h.signHold(ctx, c, ago)
}

// join does not ask whether the release is near, since the sender may bring that forward.
func (h *holding) join() (company, error) {
	kept, err := memo.Open(h.Home, h.Delivery)
	if err != nil {
		return company{}, err
	}
	if h.quit == nil {
		h.quit = waitInCompany(h.Home, kept.Dir)
	}
	return companyOf(h.Home, kept.Dir), nil
}

func (h *holding) leave() {
	if h.quit != nil {
		h.quit()
	}
}

// releaseNear reports whether the data may be released within a patience, unless progress is signed. The session must be confirmed.
func (s *session) releaseNear(ctx context.Context) bool {
	r, patience := s.record, record.Patience(s.Home.Network)
	if s.Glimpse != nil {
		r = s.Glimpse.Whole
	}
	awaited := s.me.Pending() && s.me.Team == ""
	if !awaited && r.Keep < patience { // another's receipt may be the last
		return true
	}
	near := func(end time.Time) bool {
		return end.IsZero() || r.Admitted.Format == statement.Format1 || end.Sub(s.clock.Now(ctx)) < patience
	}
	return r.Expires != 0 && near(r.ExpiresAt) || r.State == record.Delivered && near(r.KeptUntil)
}

// signHold holds off the release for a receive that has not advanced. A failure stays the user's state, with its date.
func (s *session) signHold(ctx context.Context, c company, ago time.Duration) error {
	step := min(s.me.Step, statement.ProgressSteps-1)
	if s.me.State == record.Complete {
		step = statement.ProgressSteps
	}
	progress := s.progress(ctx, step, s.subset(c, delivery.LotSet{}), ago)
	if s.me.State != record.Failed {
		return s.putProgress(ctx, progress)
	}
	return s.putProgress(ctx, progress, s.failure(s.me.Failure, s.me.Time))
}

// holdAtOnce does not wait for the first advance if the release may come before that.
func (r *reception) holdAtOnce(ctx context.Context) {
	for due := r.releaseNear(ctx); due; {
		due = fault.Later.Has(r.signHold(ctx, r.company, 0)) && wait.Sleep(ctx, reportEvery) == nil
	}
}

package sender

import (
	"context"
	"fmt"
	"time"

	"baton/internal/core/custody"
	"baton/internal/core/fault"
	"baton/internal/core/wire"
	"baton/internal/mech/holder"
	"baton/internal/mech/transport"
)

const (
	// spotChecks is how many of its lots each holder must prove before the handoff.
	spotChecks = 2
	// A spot check counts for this long, and is made once half of it is left of
	// the upload. So dead holders are replaced while the link is still busy.
	auditLife = 20 * time.Second
	// After this long keepers may have mended much, which only the roll call's
	// survey finds. Its few seconds no longer matter then.
	longUpload = 10 * time.Minute
)

// An attendance is how a relay answers for the lots that it has signed for.
type attendance struct {
	asked       moment // the first question that it has not answered
	asking      bool
	absent      bool      // its answer is overdue, so its lots don't count
	audited     time.Time // its last spot check began
	missedCalls int       // roll calls that it did not answer
}

// A question asks one relay for its signed lots.
type question struct {
	to     *relay
	signed []*holding // when it was put
	audit  []int
	at     time.Time
	answer holder.Answer
	err    error
}

func (u *upload) question(r *relay) *question {
	q := &question{to: r, at: time.Now()}
	for lot, h := range r.holdings { // in random order
		if !h.signed {
			continue
		}
		if q.signed = append(q.signed, h); len(q.audit) < spotChecks && q.at.Sub(r.audited) > auditLife {
			q.audit = append(q.audit, lot)
		}
	}
	if r.asked == 0 {
		r.asked = u.clock
	}
	return q
}

// asker returns the function that puts q, for any goroutine.
func (u *upload) asker(q *question, nonce custody.Nonce) func(context.Context) {
	auditor := holder.Auditor{Client: u.Client, Network: u.Home.Network, Delivery: u.admitted}
	peer, timeout := q.to.Peer(), 2*u.answerTime(q.to)<<min(q.to.missedCalls, 4)
	return func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		if q.answer, q.err = auditor.Ask(ctx, peer, nonce, q.audit...); wire.Unknown.Has(q.err) {
			q.err = nil // it has no lot
		}
	}
}

// attend questions r outside a roll call: ahead of it, and while r is absent.
func (u *upload) attend(r *relay, now time.Time) {
	if r.asked != 0 && u.clock-r.asked > u.lagLimit+u.pace.typical {
		u.markAbsent(r)
	}
	left := u.timeLeft()
	ahead := left > 0 && left < auditLife/2 && now.Sub(r.audited) > auditLife && now.Sub(u.began) < longUpload
	if len(r.holdings) == len(r.unsigned) {
		r.asked, r.absent = 0, false
	} else if (ahead || r.asked != 0) && !r.asking && now.After(r.nextOrder) && u.calls < transport.MaxFlows() {
		u.askAlone(r)
	}
}

func (u *upload) askAlone(r *relay) {
	q, calls := u.question(r), r.calls
	ask := u.asker(q, holder.NewNonce())
	r.asking = true
	u.calls++
	u.spawn(func() func() error {
		ask(calls)
		return func() error {
			u.calls--
			if r.asking, u.ledgerChanged = false, true; calls.Err() != nil {
				return nil
			}
			if u.judge(r, q.at, q.err); !u.hear(q) {
				r.nextOrder = time.Now().Add(tick)
			}
			return u.checkReleased(q.err)
		}
	})
}

// markAbsent stops counting on r's signed lots until it answers.
func (u *upload) markAbsent(r *relay) {
	if r.absent {
		return
	}
	u.blame(r, "it is absent")
	r.absent = true
	for _, h := range r.holdings {
		u.reopen(h.lot.stripe)
	}
}

// hear takes from the ledger what q's answer does not bear out. It reports
// whether the answer counts.
func (u *upload) hear(q *question) bool {
	r := q.to
	switch {
	case fault.Integrity.Has(q.err):
		u.distrust(r, q.err)
	case q.err != nil:
	case len(q.answer.Failed) > 0:
		u.distrust(r, errCantShow(r))
	case q.answer.Draining:
		u.giveUp(r, fmt.Errorf("%s is leaving", r.ID.Short()))
	default:
		r.asked, r.absent = 0, false
		if len(q.audit) > 0 {
			r.audited = q.at
		}
		for _, h := range q.signed {
			if h.stands() && !q.answer.Lots.Has(h.lot.index) {
				r.audited = time.Time{} // a lot that it disowns proves nothing
				u.dismiss(h)
				u.rest(r, fmt.Errorf("%s lost a lot that it had signed for", r.ID.Short()))
			}
		}
		return true
	}
	return false
}

func errCantShow(r *relay) error {
	return fmt.Errorf("%s signed for lots that it can't show", r.ID.Short())
}

func (u *upload) distrust(r *relay, why error) {
	r.distrusted = true
	u.giveUp(r, why)
}

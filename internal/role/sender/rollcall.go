package sender

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/core/custody"
	"baton/internal/core/fault"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
	"baton/internal/mech/holder"
	"baton/internal/mech/progress"
	"baton/internal/mech/transport"
)

// A holder that misses this many roll calls is given up.
const mostMissedCalls = 4

// cleanRollCall mends what is short and asks again, until one round shows enough
// holders for every lot. The lots must have been filled once.
func (u *upload) cleanRollCall(ctx context.Context) (custody.RollCall, error) {
	for {
		call, err := progress.Await(ctx, u.Progress, func() (custody.RollCall, error) { return u.rollCall(ctx) })
		if err != nil || u.credit(call.Share) {
			return call, err
		}
		if time.Since(u.began) > u.Home.Network.Timers.Probe {
			if err := u.surveyMenders(ctx); err != nil {
				return call, err
			}
		}
		if err := u.fill(ctx); err != nil {
			return call, err
		}
	}
}

// rollCall sends every holder one fresh nonce, and leaves in the ledger only what
// they sign under it. Those that are late are absent, and get spares.
func (u *upload) rollCall(ctx context.Context) (custody.RollCall, error) {
	call := custody.RollCall{Nonce: holder.NewNonce()}
	var questions []*question
	for _, r := range u.relays {
		if len(r.holdings) > len(r.unsigned) && !r.absent {
			questions = append(questions, u.question(r))
		}
	}
	u.askAll(ctx, questions, call.Nonce)
	if err := u.checkOwnLink(ctx, questions); err != nil {
		return call, err
	}
	for _, q := range questions {
		if err := u.checkReleased(q.err); err != nil {
			return call, err
		}
		if u.accept(q) {
			call.Receipts = append(call.Receipts, custody.Receipt{Addr: q.to.Addr, Record: q.answer.Signed})
			if p := u.placement(q.to); !p.IsZero() {
				call.Placements = append(call.Placements, p)
			}
		}
	}
	call.Share = u.placer.Share()
	return call, nil
}

// askAll puts the questions side by side. Once half are answered, the others get
// a few times as long, and twice that for each roll call that one of them missed.
func (u *upload) askAll(ctx context.Context, questions []*question, nonce custody.Nonce) {
	ctx, cancel := context.WithCancel(ctx)
	defer u.tellDismissed(ctx)()
	defer cancel()
	missed := 0
	for _, q := range questions {
		missed = max(missed, q.to.missedCalls)
	}
	var group errgroup.Group
	var answered atomic.Int64
	group.SetLimit(transport.MaxFlows())
	began := time.Now()
	for _, q := range questions {
		ask := u.asker(q, nonce)
		group.Go(func() error {
			if ask(ctx); q.err == nil && answered.Add(1) == int64(len(questions)+1)/2 {
				time.AfterFunc((leastLag+4*u.roundTrip+lagFactor*time.Since(began))<<missed, cancel)
			}
			return nil
		})
	}
	_ = group.Wait() // the errors are in the questions
}

// checkOwnLink fails if nobody at all answers, which says nothing about the holders.
func (u *upload) checkOwnLink(ctx context.Context, questions []*question) error {
	if !slices.ContainsFunc(questions, func(q *question) bool { return q.err == nil }) {
		relays, err := u.fetchRoster(ctx)
		if err != nil {
			return fault.Later.Errorf("no holder and no record node answers: %w", err)
		}
		u.setRoster(relays)
	}
	u.answered = time.Now()
	return context.Cause(ctx)
}

// accept puts an answer in the ledger, and reports whether it is a receipt.
func (u *upload) accept(q *question) bool {
	r := q.to
	switch heard := u.hear(q); {
	case r.down:
	case !heard:
		if r.missedCalls++; r.missedCalls >= mostMissedCalls {
			u.giveUp(r, q.err)
		} else {
			u.markAbsent(r)
		}
	case q.answer.Lots.Len() == 0:
	case !q.answer.Binds(u.lotRoots):
		u.distrust(r, errCantShow(r))
	default:
		for lot := range q.answer.Lots.All() {
			if h := u.claim(r, lot, q.answer.Placement); h != nil {
				h.sign()
			}
		}
		return true
	}
	return false
}

// credit reports whether the rules credit every lot with its copies. A lot with
// signed copies that earn no credit is marked as wanting that many more.
func (u *upload) credit(share int) (enough bool) {
	var holdings []placement.Holding
	for _, r := range u.relays {
		holdings = append(holdings, placement.Holding{Relay: r.Relay, Lots: r.lots((*holding).present), Placed: u.placement(r).Lots})
	}
	u.counter.Share, enough = share, true
	for index, count := range u.counter.Count(holdings) {
		l, short := u.lot(index), u.admitted.Copies-count.Copies
		if l.wanted = u.admitted.Copies; short > 0 {
			l.wanted, enough = l.count((*holding).present)+short, false
		}
	}
	return enough
}

// dropUnlisted gives up the holders that have left the roster, since the record
// nodes give them no credit.
func (u *upload) dropUnlisted(ctx context.Context) error {
	if err := progress.Sleep(ctx, starvedRest); err != nil {
		return err
	}
	relays, err := progress.Await(ctx, u.Progress, func() (*roster.Roster, error) { return u.fetchRoster(ctx) })
	if err != nil {
		return err
	}
	u.setRoster(relays)
	for id, r := range u.relays {
		if _, listed := relays.Get(id); !listed {
			u.giveUp(r, fmt.Errorf("%s has left the roster", id.Short()))
		}
	}
	return nil
}

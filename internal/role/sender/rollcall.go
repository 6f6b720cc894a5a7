package sender

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"baton/internal/core/custody"
	"baton/internal/core/fault"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
	"baton/internal/mech/holder"
	"baton/internal/mech/progress"
)

// spotChecks is how many of its lots each holder must prove in a roll call.
const spotChecks = 2

// cleanRollCall mends what is short and asks again, until one round shows enough
// holders for every lot. The lots must have been filled once.
func (u *upload) cleanRollCall(ctx context.Context) (custody.RollCall, error) {
	u.mending = true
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
// they sign under it.
func (u *upload) rollCall(ctx context.Context) (custody.RollCall, error) {
	call := custody.RollCall{Nonce: holder.NewNonce()}
	var holders []*relay
	for _, r := range u.relays {
		if len(r.holdings) > len(r.unsigned) {
			holders = append(holders, r)
		}
	}
	answers, errs := askEach(holders, func(entry roster.Relay) (holder.Answer, error) {
		return u.ask(ctx, u.relays[entry.ID], call.Nonce)
	})
	if err := u.checkOwnLink(ctx, errs); err != nil {
		return call, err
	}
	for i, r := range holders {
		if err := u.checkReleased(errs[i]); err != nil {
			return call, err
		}
		if err := u.accept(r, answers[i], errs[i]); err != nil {
			u.giveUp(r, err)
			continue
		}
		call.Receipts = append(call.Receipts, custody.Receipt{Addr: r.Addr, Record: answers[i].Signed})
	}
	call.Share = u.placer.Share()
	return call, nil
}

// ask gives r two tries, the second a longer one, since a holder that is given
// up costs a new copy of all its lots.
func (u *upload) ask(ctx context.Context, r *relay, nonce custody.Nonce) (answer holder.Answer, err error) {
	var audit []int
	for lot, h := range r.holdings { // in random order
		if h.signed && len(audit) < spotChecks {
			audit = append(audit, lot)
		}
	}
	auditor := holder.Auditor{Client: u.Client, Network: u.Home.Network, Delivery: u.admitted}
	timeout := (leastAnswerTime + 8*max(r.roundTrip, u.roundTrip)) << min(r.missedCalls, 4)
	for try := 1; try <= 2; try++ {
		tryCtx, cancel := context.WithTimeout(ctx, time.Duration(try)*timeout)
		answer, err = auditor.Ask(tryCtx, r.Peer(), nonce, audit...)
		if cancel(); !fault.Later.Has(err) || progress.Sleep(ctx, tick/2) != nil {
			break
		}
	}
	return answer, err
}

// checkOwnLink refreshes the roster if any holder failed. It fails if nobody at
// all answers, which says nothing about the holders.
func (u *upload) checkOwnLink(ctx context.Context, errs []error) error {
	if errors.Join(errs...) == nil {
		return nil
	}
	relays, err := u.fetchRoster(ctx)
	if err == nil {
		u.setRoster(relays)
	} else if !slices.Contains(errs, nil) {
		return fault.Later.Errorf("no holder and no record node answers: %w", err)
	}
	return context.Cause(ctx)
}

// accept puts r's answer in the ledger, or says why it counts for nothing.
func (u *upload) accept(r *relay, answer holder.Answer, err error) error {
	switch {
	case err != nil:
		r.missedCalls++
		r.distrusted = fault.Integrity.Has(err)
		return err
	case len(answer.Failed) > 0 || !answer.Binds(u.lotRoots):
		r.distrusted = true
		return fmt.Errorf("%s signed for lots that it can't show", r.ID.Short())
	case answer.Draining:
		return fmt.Errorf("%s is leaving", r.ID.Short())
	}
	for lot, h := range r.holdings {
		if !answer.Lots.Has(lot) {
			if u.dismiss(h); h.signed {
				u.rest(r, fmt.Errorf("%s lost a lot that it had signed for", r.ID.Short()))
			}
		}
	}
	for lot := range answer.Lots.All() {
		u.claim(r, lot).sign(time.Now())
	}
	return nil
}

// credit reports whether the rules credit every lot with its copies. A lot with
// signed copies that earn no credit is marked as wanting that many more.
func (u *upload) credit(share int) (enough bool) {
	volunteers := make([][]string, u.g.Lots())
	for lot := range volunteers {
		for _, h := range u.lot(lot).holdings {
			if h.signed {
				volunteers[lot] = append(volunteers[lot], h.relay.Volunteer)
			}
		}
	}
	enough = true
	for lot, credited := range placement.Credit(u.g, share, volunteers) {
		short := max(u.admitted.Copies-credited, 0)
		u.lot(lot).wanted = u.admitted.Copies
		if short > 0 {
			u.lot(lot).wanted, enough = len(volunteers[lot])+short, false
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

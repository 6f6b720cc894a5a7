package recordnode

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"baton/internal/core/admission"
	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/roster"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
)

// leastHold outlasts the round trip from a vote to its confirmation, at any time scale.
const leastHold = 3 * time.Second

func (n *node) admit(ctx context.Context, from identity.ID, request wire.AdmitRequest) (wire.Votes, error) {
	id := delivery.ID(request.Offer.Hash())
	offer, invite, err := record.OpenOffer(n.net, request.Offer)
	if err == nil {
		err = signed.CheckTaken(request.Offer, offer)
	}
	if err != nil {
		return wire.Votes{}, err
	}
	if request.Offer.Author.ID() != from {
		return wire.Votes{}, wire.Forbidden.Refuse("only its sender may make an offer")
	}
	rs, err := n.store.replicaState(id)
	switch {
	case err != nil:
	case request.Yield:
		n.live.yield(id)
		return wire.Votes{}, nil
	case rs.Set.Len() > 0:
		err = n.heartbeat(ctx, rs.Set.Record(), invite)
	case offer.Format == statement.Format1:
		err = wire.Forbidden.Refuse("new offers of format 1 are no longer admitted; send again, which makes a newer one")
	case offer.Format > n.now().Offers():
		err = wire.Forbidden.Refuse(fmt.Sprintf("this network's operator has not turned on format %d", offer.Format))
	default:
		if err = n.store.checkNewUse(id, offer, from); err == nil {
			err = n.claim(ctx, offer.Member.Payer(), invite.Member)
		}
		if err == nil {
			err = n.consider(toAdmit(id, offer))
		}
	}
	if err != nil {
		return wire.Votes{}, err
	}
	return n.votes(id, request.Offer), nil
}

func (n *node) votes(id delivery.ID, statements ...signed.Message) (reply wire.Votes) {
	for _, m := range statements {
		reply.Votes = append(reply.Votes, signed.Sign(n.key, n.net.ID, statement.Vote{Delivery: id, For: m.Hash(), Epoch: n.now().Epoch}))
	}
	return reply
}

func (n *node) heartbeat(ctx context.Context, r *record.Record, invite network.Issued) error {
	switch {
	case r.Release != nil:
		return released(r)
	case r.Certificate != nil:
		return nil
	case n.store.isWithdrawn(invite.Serial): // otherwise its sender could hold the space forever
		return errWithdrawn
	}
	if err := n.store.checkUpload(r.Admitted); err != nil {
		return err
	}
	n.live.reconsider(r.ID, n.registry.Roster())
	return n.store.update(ctx, func(t *txn) error {
		return t.edit(r.ID, func(rs record.ReplicaState) (record.ReplicaState, error) {
			rs.Heard = t.now
			return rs, nil
		})
	})
}

func released(r *record.Record) error {
	return &wire.Refusal{Code: wire.Released, Reason: "the delivery has ended", Release: r.Release}
}

func (n *node) consider(offer admission.Offer) error {
	onRecord, err := n.recordBytes(offer.Invite)
	if err != nil {
		return err
	}
	if err := admission.CheckRecordToOffer(onRecord); err != nil {
		return refusalOf(err)
	}
	return refusalOf(n.live.hold(offer, n.registry.Roster(), n.registry.Behind(), max(n.net.Timers.OfferHold, leastHold)))
}

// checkProposals checks that the sender's invite allows what the sender puts to the vote. rs already has the
// proposals open, and their attachments have been checked.
func (n *node) checkProposals(rs record.ReplicaState, request wire.VoteRequest) error {
	offer := toAdmit(rs.Set.ID(), rs.Set.Admitted().Offer)
	if n.store.isWithdrawn(offer.Invite) {
		if err := n.checkWithoutInvite(rs.Set, request); err != nil {
			return err
		}
	}
	if err := cmp.Or(n.checkNames(request.Proposals), n.checkLoans(rs, request.Proposals)); err != nil {
		return err
	}
	onRecord, err := n.recordBytes(offer.Invite)
	if err != nil {
		return err
	}
	for _, data := range request.Attachments {
		onRecord += int64(len(data))
	}
	proposes := func(body signed.Body) bool {
		return slices.ContainsFunc(request.Proposals, func(m signed.Message) bool { return m.Kind == body.Kind() })
	}
	// A sender can always shut someone out of a live delivery, or end it.
	takesBack := n.live.has(offer.ID) && !slices.ContainsFunc(request.Proposals, func(m signed.Message) bool {
		return m.Kind != statement.Revoke{}.Kind() && m.Kind != statement.Cancellation{}.Kind()
	})
	if err := admission.CheckRecordToAdd(onRecord); err != nil && !takesBack {
		return refusalOf(err)
	}
	if proposes(statement.Certificate{}) && rs.Set.Record().Release == nil {
		return refusalOf(n.live.finish(offer, n.registry.Roster()))
	}
	return nil
}

func refusalOf(err error) error {
	if err == nil {
		return nil
	}
	refusal := &wire.Refusal{Code: wire.Full, Reason: err.Error(), Hint: fault.Hint(err), Turn: fault.TurnOf(err)}
	if fault.Local.Has(err) {
		refusal.Code = wire.TooLarge
	}
	return refusal
}

// hold sets space aside for an offer, or says why not. Repeating an offer decides it afresh, so one that never
// finds a quorum can't keep its space forever. Holds are in memory only: relays' reservations are the hard limit.
func (l *liveTable) hold(offer admission.Offer, relays *roster.Roster, behind bool, holdFor time.Duration) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.rows[offer.ID] != nil {
		return nil
	}
	l.unhold(offer.ID)
	l.lapseHolds()
	if behind {
		if err := l.gate.Brake(offer, relays); err != nil {
			return err
		}
	}
	if err := l.gate.Begin(offer, relays, time.Now()); err != nil {
		return err
	}
	l.holds[offer.ID] = l.clock.now() + holdFor
	return nil
}

// reconsider notes a sign of life, and admits a live delivery that did not fit when its grant came, if it does now.
func (l *liveTable) reconsider(id delivery.ID, relays *roster.Roster) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.gate.Heard(id, time.Now())
	if row := l.rows[id]; row != nil && !l.gate.Admitted(id) && l.gate.Decide(row.Offer, relays, time.Now()) == nil {
		l.schedule(id, row.Wake)
	}
}

// finish reports whether there is room to hand a delivery off.
func (l *liveTable) finish(offer admission.Offer, relays *roster.Roster) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if _, held := l.holds[offer.ID]; !held && l.rows[offer.ID] == nil { // its grant comes with the certificate
		l.holds[offer.ID] = l.clock.now() + leastHold
	}
	return l.gate.Finish(offer, relays, time.Now())
}

// judged returns rs, marked as unwanted if its grant came late and has not fitted since.
func (l *liveTable) judged(rs record.ReplicaState) record.ReplicaState {
	l.mu.Lock()
	defer l.mu.Unlock()
	rs.Unwanted = rs.Unwanted || l.rows[rs.Set.ID()] != nil && !l.gate.Admitted(rs.Set.ID())
	return rs
}

func (l *liveTable) yield(id delivery.ID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.unhold(id)
}

// unhold needs l.mu.
func (l *liveTable) unhold(id delivery.ID) {
	if _, held := l.holds[id]; held {
		l.gate.Yield(id, time.Now())
		delete(l.holds, id)
	}
}

// lapseHolds needs l.mu.
func (l *liveTable) lapseHolds() {
	now := l.clock.now()
	for id, until := range l.holds {
		if until <= now {
			l.unhold(id)
		}
	}
}

package recordnode

import (
	"context"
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

const (
	// leastHold outlasts the round trip from a vote to its confirmation, at any time scale.
	leastHold = 3 * time.Second
	// maxLivePerInvite bounds what one member can make a node keep in memory.
	maxLivePerInvite = 10_000
)

// A hold is the space of an offer that the node voted for, and that is not on
// record yet. It is in memory only: relays' reservations are the hard limit.
type hold struct {
	row   *liveRow
	until time.Duration
}

func (n *node) admit(ctx context.Context, from identity.ID, request wire.AdmitRequest) (wire.Votes, error) {
	id := delivery.ID(request.Offer.Hash())
	offer, invite, err := record.OpenOffer(n.net, request.Offer)
	if err != nil {
		return wire.Votes{}, err
	}
	if request.Offer.Author.ID() != from {
		return wire.Votes{}, wire.Forbidden.Refuse("only its sender may make an offer")
	}
	b, err := n.store.ballot(id)
	switch {
	case err != nil:
	case request.Yield:
		n.live.yield(id)
		return wire.Votes{}, nil
	case b.Set.Len() > 0:
		err = n.heartbeat(ctx, b.Set.Record(), invite)
	case offer.Format == statement.Format1:
		err = wire.Forbidden.Refuse("new offers of format 1 are no longer admitted; send again, which makes one of format 2")
	default:
		if err = n.claim(ctx, invite.Serial, from); err == nil {
			err = n.consider(id, offer, invite)
		}
	}
	if err != nil {
		return wire.Votes{}, err
	}
	return n.votes(id, request.Offer), nil
}

func (n *node) votes(id delivery.ID, statements ...signed.Message) (reply wire.Votes) {
	for _, m := range statements {
		reply.Votes = append(reply.Votes, signed.Sign(n.key, n.net.ID, statement.Vote{Delivery: id, For: m.Hash()}))
	}
	return reply
}

func (n *node) heartbeat(ctx context.Context, r *record.Record, invite network.Invite) error {
	switch {
	case r.Release != nil:
		return released(r)
	case r.Certificate != nil:
		return nil
	case n.store.isWithdrawn(invite.Serial): // or its sender could hold the space for good
		return errWithdrawn
	}
	return n.store.update(ctx, func(t *txn) error {
		return t.edit(r.ID, func(b record.Ballot) (record.Ballot, error) {
			b.Heard = t.now
			return b, nil
		})
	})
}

func released(r *record.Record) error {
	return &wire.Refusal{Code: wire.Released, Reason: "the delivery has ended", Release: r.Release}
}

func (n *node) consider(id delivery.ID, offer statement.Offer, invite network.Invite) error {
	var load admission.Load
	load.Backlog, load.Endangered = n.registry.Backlog()
	err := n.live.hold(
		admission.Offer{ID: id, Geometry: offer.Geometry, Copies: offer.Copies, Time: offer.Time, Quota: invite.Quota},
		rowOf(offer), load, n.registry.Roster(), max(n.net.Timers.OfferHold, leastHold))
	if err == nil {
		return nil
	}
	refusal := &wire.Refusal{Code: wire.Full, Reason: err.Error(), Hint: fault.Hint(err)}
	if fault.Local.Has(err) {
		refusal.Code = wire.TooLarge
	}
	return refusal
}

// hold sets space aside for an offer, or says why not. Repeating an offer
// decides it afresh, so one that never finds a quorum can't sit on its space.
func (l *liveTable) hold(offer admission.Offer, row *liveRow, load admission.Load, relays *roster.Roster, holdFor time.Duration) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.rows[offer.ID] != nil {
		return nil
	}
	l.unhold(offer.ID)
	l.lapseHolds()
	own := l.invites[row.Serial]
	if own.Deliveries >= maxLivePerInvite {
		return fault.Later.Errorf("you have %d live deliveries, which is the limit", own.Deliveries)
	}
	offer.QuotaUsed, load.Stored, load.Lots = own.Content, l.total.Stored, l.total.Lots
	if err := l.gate.Decide(offer, load, relays, time.Now()); err != nil {
		return err
	}
	l.holds[offer.ID] = hold{row, l.clock.now() + holdFor}
	l.count(row, 1)
	return nil
}

func (l *liveTable) yield(id delivery.ID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.unhold(id)
}

// unhold needs l.mu.
func (l *liveTable) unhold(id delivery.ID) {
	if h, held := l.holds[id]; held {
		l.count(h.row, -1)
		delete(l.holds, id)
	}
}

// lapseHolds needs l.mu.
func (l *liveTable) lapseHolds() {
	now := l.clock.now()
	for id, h := range l.holds {
		if h.until <= now {
			l.unhold(id)
		}
	}
}

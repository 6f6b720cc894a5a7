package relay

import (
	"context"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/placement"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/engine/hold"
	"baton/internal/engine/machine"
	"baton/internal/system/wait"
)

// serveGift sets a lot aside for a recipient or a deputy to put. Only the sender chooses holders freely, so the relay
// takes no more than repair could have given it.
func (r *relay) serveGift(ctx context.Context, from identity.ID, request wire.GiftRequest) (wire.None, error) {
	a, err := r.admitted(request.Grant)
	if err == nil {
		err = r.checkGift(ctx, a, from, request)
	}
	if err != nil {
		return wire.None{}, r.refusal(err)
	}
	answer, err := r.askMachine(ctx, func(number uint64) machine.Event {
		return hold.Gift{Number: number, From: from, Delivery: a, Lot: request.Lot, Head: request.Head}
	})
	if err != nil {
		return wire.None{}, r.refusal(err)
	} else if answer.Refusal != nil {
		return wire.None{}, answer.Refusal
	}
	return wire.None{}, nil
}

// checkGift makes the checks that need no call first.
func (r *relay) checkGift(ctx context.Context, a *statement.Admitted, from identity.ID, request wire.GiftRequest) error {
	if !a.Geometry.HasPiece(request.Lot, 0) {
		return wire.Malformed.Refuse("the delivery has no such lot")
	} else if _, err := request.Head.Check(a, request.Lot); err != nil {
		return wire.Malformed.Refuse(err.Error())
	} else if err := r.checkDonor(ctx, a, from, request.Ticket); err != nil {
		return err
	}
	if !r.allows(a, r.node.Key.ID()) {
		r.askHolders(ctx, a, r.net.Timers.Probe)
	}
	relays := r.follower.Roster()
	switch self, listed := relays.Get(r.node.Key.ID()); {
	case !r.allows(a, r.node.Key.ID()):
		return hold.ErrRestricted
	case !listed || placement.NewCounter(r.terms(a), relays).Stray(request.Lot, &self, delivery.LotSet{}):
		return wire.Forbidden.Refuse("the relay is outside the lot's window")
	case r.hasSource(ctx, a, request.Lot):
		return wire.Conflict.Refuse("another relay has the lot")
	}
	return nil
}

// checkDonor asks the record nodes afresh, since the relay may never have heard of the delivery.
func (r *relay) checkDonor(ctx context.Context, a *statement.Admitted, from identity.ID, ticket identity.Signature) error {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	learnt, err := r.records.Readers(ctx, []delivery.ID{a.ID}, r.barred.known)
	switch readers := learnt[a.ID]; {
	case err != nil:
		return wire.Unavailable.Refuse("the record nodes do not tell the relay who may give it a lot")
	case a.CheckTicket(from, ticket) != nil && !readers.Vouches(a.ID, from):
		return wire.Forbidden.Refuse("the ticket is not the sender's for this caller")
	case readers.Bars(a.ID, from):
		return hold.ErrBarred
	}
	return nil
}

// hasSource reports whether one of the holders that the keepers name passes an audit of the lot.
func (r *relay) hasSource(ctx context.Context, a *statement.Admitted, lot int) bool {
	named := r.findStripe(ctx, a, a.Geometry.Stripe(lot)).Of(lot)
	audit := func(peer network.Peer) (bool, error) { return r.ask(ctx, a, peer, askTimeout, lot).Lots.Has(lot), nil }
	for has, err := range wait.Each(named[:min(len(named), wire.MaxPeers)], audit) {
		if has && err == nil {
			return true
		}
	}
	return false
}

package relay

import (
	"context"
	"errors"
	"slices"

	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/placement"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/engine/hold"
	"baton/internal/engine/machine"
	"baton/internal/remote/holder"
	"baton/internal/remote/lookup"
	"baton/internal/system/wait"
)

var errNoSource = errors.New("it does not show the lot")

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

// hasSource reports whether the lot is [custody.Served] by the holders that the keepers name.
func (r *relay) hasSource(ctx context.Context, a *statement.Admitted, lot int) bool {
	found := r.findStripe(ctx, a, a.Geometry.Stripe(lot))
	named, auditor := found.Of(lot), holder.Auditor{Client: r.peers, Network: r.net, Delivery: a}
	audit := func(peer network.Peer) (custody.Source, error) {
		if !r.ask(ctx, a, peer, askTimeout, lot).Lots.Has(lot) {
			return custody.Source{}, errNoSource
		}
		reported := slices.ContainsFunc(found.All(), func(h lookup.Holder) bool { return h.ID == peer.ID && h.Refusing })
		return custody.Source{Reported: reported, Serves: func() bool {
			ctx, cancel := context.WithTimeout(ctx, askTimeout)
			defer cancel()
			return auditor.Serves(ctx, peer, lot)
		}}, nil
	}
	var sources []custody.Source
	for source, err := range wait.Each(named[:min(len(named), wire.MaxPeers)], audit) {
		if err != nil {
			continue
		}
		if sources = append(sources, source); !source.Reported {
			break
		}
	}
	return custody.Served(sources)
}

package relay

import (
	"context"
	"errors"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/share"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/engine/hold"
	"baton/internal/storage/lotstore"
)

// maxTickets bounds the recipients whose tickets need no second check.
const maxTickets = 4096

type ticketKey struct {
	delivery  delivery.ID
	recipient identity.ID
}

// lotsOf returns the lots of a delivery that has not ended.
func (r *relay) lotsOf(id delivery.ID) (*lotstore.DeliveryLots, *statement.Admitted, error) {
	if err := r.releases.refusal(id); err != nil {
		return nil, nil, err
	}
	stored := r.store.LotsOf(id)
	if stored == nil {
		return nil, nil, lotstore.ErrAbsent
	}
	a, err := stored.Admitted()
	return stored, a, err
}

// admitted checks the grant of a delivery that has not ended.
func (r *relay) admitted(grant statement.Grant) (*statement.Admitted, error) {
	_, a, err := r.lotsOf(grant.ID())
	if err == nil || wire.Released.Has(err) {
		return a, err
	}
	a, err = facts{r}.OpenGrant(grant)
	if err != nil {
		return nil, wire.Malformed.Refuse("the grant is not valid: " + err.Error())
	}
	return a, nil
}

// mayRead admits the sender, the recipients that it named, and relays on the roster. isRelay says that the caller
// is admitted only as a relay.
func (r *relay) mayRead(ctx context.Context, a *statement.Admitted, from identity.ID, ticket *identity.Signature) (isRelay bool, err error) {
	key := ticketKey{a.ID, from}
	switch _, checked := r.tickets.Get(key); {
	case checked, from == a.Sender:
	case ticket != nil && *ticket != (identity.Signature{}):
		if a.CheckTicket(from, *ticket) == nil {
			r.tickets.Add(key, struct{}{})
		} else if !r.vouches(a.ID, from) {
			return false, wire.Forbidden.Refuse("the ticket is not the sender's for this caller")
		}
	case r.follower.Knows(ctx, from):
		return true, nil
	default:
		return false, wire.Forbidden.Refuse("only the sender, its recipients and relays on the roster may ask")
	}
	if r.bars(a.ID, from) {
		return false, hold.ErrBarred
	}
	return false, nil
}

// mayPunch admits the users who may read a delivery of which this relay holds lots.
func (r *relay) mayPunch(ctx context.Context, from identity.ID, request wire.PunchRequest) (none share.Account, _ error) {
	_, a, err := r.lotsOf(request.Delivery)
	if err != nil {
		return none, r.refusal(err)
	}
	if isRelay, err := r.mayRead(ctx, a, from, &request.Ticket); err != nil {
		return none, r.refusal(err)
	} else if isRelay {
		return none, r.refusal(wire.Forbidden.Refuse("a punch needs a ticket"))
	}
	return share.Sender(a.Sender), nil
}

// volunteer returns the account of a relay. All relays that are not on the roster just now share one account.
func (r *relay) volunteer(id identity.ID) share.Account {
	listed, _ := r.follower.Roster().Get(id)
	return share.Volunteer(listed.Volunteer)
}

// reader returns who is charged for a caller that [relay.mayRead] has admitted.
func (r *relay) reader(a *statement.Admitted, from identity.ID, isRelay bool) share.Account {
	if isRelay {
		return r.volunteer(from)
	}
	return share.Sender(a.Sender)
}

// locate returns a peer's address on the roster. Only a private network trusts the given address of a relay that
// has just left the roster.
func (r *relay) locate(ctx context.Context, peer network.Peer) (network.Peer, bool) {
	if peer.ID == r.node.Key.ID() {
		return r.node.Local(), true
	}
	if !r.follower.Knows(ctx, peer.ID) {
		return peer, false
	}
	if listed, ok := r.follower.Roster().Get(peer.ID); ok {
		return listed.Peer(), true
	}
	return peer, r.net.Private
}

// refusal counts a refusal, and returns it.
func (r *relay) refusal(err error) *wire.Refusal {
	refusal := r.asRefusal(err)
	r.host.Inspect(func() { r.machine.CountRefusal(refusal) })
	return refusal
}

// asRefusal turns an error, if any, into what a peer is told. It does not reveal the relay's file paths.
func (r *relay) asRefusal(err error) *wire.Refusal {
	refusal, ok := errors.AsType[*wire.Refusal](err)
	switch {
	case ok, err == nil:
	case errors.Is(err, lotstore.ErrAbsent):
		refusal = wire.Unknown.Refuse("the relay does not have it")
	case errors.Is(err, lotstore.ErrDamaged):
		refusal = wire.Unknown.Refuse("the relay's copy is damaged")
	case errors.Is(err, lotstore.ErrFull):
		refusal = wire.Full.Refuse(err.Error())
	case errors.Is(err, lotstore.ErrBusy), errors.Is(err, context.Canceled), errors.Is(err, context.DeadlineExceeded):
		refusal = errBusy()
	case fault.Integrity.Has(err):
		refusal = wire.Malformed.Refuse(err.Error())
	default:
		r.log.Debug("refused for the disk's sake", "err", err)
		refusal = wire.Unavailable.Refuse("the relay's disk is missing or failing")
	}
	return refusal
}

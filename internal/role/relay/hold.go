package relay

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/share"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/mech/lotstore"
)

const (
	// maxPolls leaves half of the connections to other calls.
	maxPolls = maxConns / 2
	// A poll gathers new rows for this long. Peers get theirs by push, and hear at
	// once of one that they must pull.
	senderGather, peerGather = 200 * time.Millisecond, 2 * time.Second
)

func (r *relay) serveHold(_ context.Context, from identity.ID, request wire.HoldRequest) (wire.HoldReply, error) {
	reply := wire.HoldReply{Boot: r.boot, Parts: true}
	a, err := r.admitted(request.Grant)
	if err == nil && from != a.Sender {
		err = wire.Forbidden.Refuse("only a delivery's sender places its lots")
	}
	if err == nil {
		err = checkOrders(a, request.Lots, len(request.Roots))
	}
	if err != nil {
		return reply, r.refusal(err)
	}
	r.forget(a.ID, request.Forget)
	priority := wire.Handoff
	if request.Urgent {
		priority = wire.Receiving // a user waits, which gives no claim on what repair keeps
	}
	var accepted []int
	booking := r.newBooking(a)
	for _, order := range request.Lots {
		lot, err := booking.reserve(order.Lot)
		if err != nil {
			reply.Refusal = r.refusal(err)
			continue
		}
		r.mender.yield(lot)
		r.swarm.Fill(lot, r.others(order.Peers), priority)
		accepted = append(accepted, order.Lot)
	}
	booking.end()
	reply.Accepted = delivery.Lots(accepted...)
	if shelf := r.store.Shelf(a.ID); shelf != nil {
		for _, roots := range request.Roots {
			if err := shelf.SetRoots(roots); err != nil {
				return reply, r.refusal(err)
			}
		}
	}
	return reply, nil
}

func checkOrders(a *statement.Admitted, orders []wire.LotOrder, others int) error {
	if len(orders) > wire.MaxOrders || others > wire.MaxOrders {
		return wire.Malformed.Refuse(fmt.Sprintf("a list is longer than %d", wire.MaxOrders))
	}
	for _, order := range orders {
		if !a.Geometry.HasPiece(order.Lot, 0) || len(order.Peers) > wire.MaxPeers {
			return wire.Malformed.Refuse(fmt.Sprintf("lot %d is not of this delivery, or has more than %d peers", order.Lot, wire.MaxPeers))
		}
	}
	return nil
}

// forget gives up unsigned lots that the sender has placed elsewhere.
func (r *relay) forget(id delivery.ID, lots delivery.LotSet) {
	shelf := r.store.Shelf(id)
	if shelf == nil || lots.Len() == 0 {
		return
	}
	for _, lot := range shelf.Filling() {
		if lots.Has(lot.Index()) {
			lot.Abandon()
		}
	}
}

func (r *relay) others(peers []network.Peer) []network.Peer {
	return slices.DeleteFunc(slices.Clone(peers), func(p network.Peer) bool { return p.ID == r.node.Key.ID() })
}

func (r *relay) serveHaves(ctx context.Context, from identity.ID, request wire.HavesRequest) (wire.HavesReply, error) {
	account, gather, err := r.mayPoll(ctx, from, request.Delivery)
	if err != nil {
		return wire.HavesReply{}, r.refusal(err)
	}
	if request.Boot != r.boot {
		request.After = 0
	}
	if request.After != 0 {
		leave, err := r.polls.enter(ctx, account, wire.Handoff, 1)
		if err != nil {
			request.After = 0 // the wait at the gate has paced it
		} else {
			defer leave()
		}
	}
	ctx, cancel := context.WithTimeout(ctx, min(request.Wait, wire.MaxWait))
	defer cancel()
	reply := r.store.Haves(ctx, request.Delivery, request.Lots, request.After, gather)
	reply.Boot = r.boot
	// The delivery may have arrived or ended meanwhile.
	if _, _, err := r.mayPoll(ctx, from, request.Delivery); err != nil {
		return wire.HavesReply{}, r.refusal(err)
	}
	return reply, nil
}

// mayPoll lets anyone learn that the relay has nothing of a delivery: a sender
// must, after the relay's restart, and a peer may be ahead of the Hold. Callers
// that show no right to more share one account.
func (r *relay) mayPoll(ctx context.Context, from identity.ID, id delivery.ID) (account share.Account, gather time.Duration, err error) {
	_, a, err := r.shelf(id)
	switch {
	case errors.Is(err, lotstore.ErrAbsent):
		return r.volunteer(from), senderGather, nil
	case err != nil:
		return account, 0, err
	case from == a.Sender:
		return share.Sender(from), senderGather, nil
	}
	isRelay, err := r.mayRead(ctx, a, from, nil)
	return r.reader(a, from, isRelay), peerGather, err
}

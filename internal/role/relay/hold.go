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
		priority = wire.Endangered
	}
	var accepted []int
	for _, order := range request.Lots {
		lot, err := r.reserve(a, order.Lot)
		if err != nil {
			reply.Refusal = r.refusal(err)
			continue
		}
		r.mender.yield(lot)
		r.swarm.Fill(lot, r.others(order.Peers), priority)
		accepted = append(accepted, order.Lot)
	}
	reply.Accepted = delivery.Lots(accepted...)
	if shelf := r.store.Shelf(a.ID); shelf != nil {
		shelf.Touch()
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

// reserve sets space aside for a lot, unless the relay is leaving or the delivery has ended.
func (r *relay) reserve(a *statement.Admitted, index int) (*lotstore.Lot, error) {
	if r.drain.active() {
		return nil, wire.Full.Refuse("the relay is draining")
	}
	isNew := r.store.Shelf(a.ID) == nil
	lot, err := r.store.Reserve(a, index)
	if err != nil {
		return nil, err
	}
	if err := r.releases.refusal(a.ID); err != nil {
		r.store.Release(a.ID) // the release came in between
		return nil, err
	}
	if isNew {
		r.releases.doubt(a.ID)
	}
	return lot, nil
}

func (r *relay) others(peers []network.Peer) []network.Peer {
	return slices.DeleteFunc(slices.Clone(peers), func(p network.Peer) bool { return p.ID == r.node.Key.ID() })
}

func (r *relay) serveHaves(ctx context.Context, from identity.ID, request wire.HavesRequest) (wire.HavesReply, error) {
	gather, err := r.mayPoll(ctx, from, request.Delivery)
	if err != nil {
		return wire.HavesReply{}, r.refusal(err)
	}
	if request.Boot != r.boot {
		request.After = 0
	}
	if request.After != 0 {
		leave, err := r.polls.enter(ctx, from, wire.Handoff, 1)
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
	if _, err := r.mayPoll(ctx, from, request.Delivery); err != nil {
		return wire.HavesReply{}, r.refusal(err)
	}
	return reply, nil
}

// mayPoll lets anyone learn that the relay has nothing of a delivery: a sender
// must, after the relay's restart, and a peer may be ahead of the Hold.
func (r *relay) mayPoll(ctx context.Context, from identity.ID, id delivery.ID) (gather time.Duration, err error) {
	shelf, a, err := r.shelf(id)
	if errors.Is(err, lotstore.ErrAbsent) {
		return senderGather, nil
	} else if err != nil {
		return 0, err
	}
	if from == a.Sender {
		shelf.Touch()
		return senderGather, nil
	}
	_, err = r.mayRead(ctx, a, from, nil)
	return peerGather, err
}

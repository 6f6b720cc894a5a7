package relay

import (
	"context"
	"slices"
	"sync"

	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/placement"
	"baton/internal/core/repair"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/engine/frame"
	"baton/internal/engine/hold"
	"baton/internal/engine/machine"
	"baton/internal/remote/lookup"
)

var errRoomIsKept = wire.Full.Refuse("the network is short of room, and keeps it for lots with fewer copies")

// orders are the keepers' calls that wait for the machine's answer.
type orders struct {
	mu      sync.Mutex
	last    uint64
	waiting map[uint64]chan<- hold.Answer
}

func (o *orders) open() (number uint64, answered <-chan hold.Answer) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.waiting == nil {
		o.waiting = map[uint64]chan<- hold.Answer{}
	}
	c := make(chan hold.Answer, 1)
	o.last++
	o.waiting[o.last] = c
	return o.last, c
}

func (o *orders) answer(answer hold.Answer) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.waiting[answer.Order] <- answer
	delete(o.waiting, answer.Order)
}

func (r *relay) serveRepair(ctx context.Context, from identity.ID, request wire.RepairRequest) (wire.RepairReply, error) {
	reply := wire.RepairReply{Boot: r.boot}
	if from != r.node.Key.ID() && !r.follower.Knows(ctx, from) {
		return reply, r.refusal(wire.Forbidden.Refuse("only relays on the roster order mends"))
	}
	a, err := r.admitted(request.Grant)
	if err != nil {
		return reply, r.refusal(err)
	}
	if !r.allows(a, r.node.Key.ID()) {
		r.askHolders(ctx, a, r.net.Timers.Probe)
	}
	for _, order := range request.Lots {
		if stateOf(r.lot(frame.Lot{Delivery: a.ID, Index: order.Lot})) == hold.Damaged {
			r.damaged.Raise()
		}
	}
	relays := r.follower.Roster()
	afforded := slices.DeleteFunc(slices.Clone(request.Lots), func(order wire.RepairOrder) bool { return !repair.Afforded(relays, order) })
	answer, err := r.postOrder(ctx, hold.Order{From: from, Delivery: a, Lots: afforded})
	switch {
	case err != nil:
		return reply, r.refusal(err)
	case answer.Refusal != nil && (answer.Refusal.Code == wire.Malformed || answer.Refusal.Code == wire.Released):
		return reply, answer.Refusal
	case answer.Refusal == nil && len(afforded) < len(request.Lots):
		answer.Refusal = errRoomIsKept
	}
	reply.Accepted, reply.Refusal = answer.Accepted, answer.Refusal
	return reply, nil
}

// postOrder gives the machine an order, and waits for its answer.
func (r *relay) postOrder(ctx context.Context, order hold.Order) (hold.Answer, error) {
	return r.askMachine(ctx, func(number uint64) machine.Event {
		order.Number = number
		return order
	})
}

// askMachine posts an event that ends in a [hold.Answer] with the given number, and waits for that.
func (r *relay) askMachine(ctx context.Context, numbered func(uint64) machine.Event) (hold.Answer, error) {
	number, answered := r.orders.open()
	r.host.Post(numbered(number))
	select {
	case answer := <-answered:
		return answer, nil
	case <-ctx.Done():
		return hold.Answer{}, ctx.Err()
	}
}

// surveyLot finds the holders of a lot's stripe, and whether the lot is short.
func (r *relay) surveyLot(ctx context.Context, job hold.Survey) hold.Surveyed {
	a := job.Delivery
	stripe := a.Geometry.Stripe(job.Lot)
	found := r.findStripe(ctx, a, stripe)
	holders := byColumn(a, stripe, found)
	census := repair.Census{Terms: r.terms(a), Roster: r.follower.Roster(), Lot: job.Lot, Self: r.node.Key.ID(), Placed: r.placement(a.ID).Lots.Has(job.Lot)}
	witnesses := census.Witnesses(job.Peers, holders)
	if refuser, ok := found.Refuser(job.Lot); ok { // a holder that refuses users would still pass the audit
		witnesses = slices.DeleteFunc(witnesses, func(peer network.Peer) bool { return peer.ID == refuser })
	}
	if job.Spare && slices.ContainsFunc(r.others(found.Of(job.Lot)), func(w placement.Witness) bool { return w.Relay.Draining }) {
		census.Copies++
	}
	census.Copies = census.Afforded(holders)
	short := r.isShort(ctx, a, census, witnesses, max(job.Timeout, askTimeout))
	return hold.Surveyed{Lot: frame.Lot{Delivery: a.ID, Index: job.Lot}, Short: short, Stripe: holders}
}

func byColumn(a *statement.Admitted, stripe int, found lookup.Holders) [][]network.Peer {
	columns := make([][]network.Peer, a.Geometry.Width())
	for column := range columns {
		columns[column] = found.Of(a.Geometry.Lot(stripe, column))
	}
	return columns
}

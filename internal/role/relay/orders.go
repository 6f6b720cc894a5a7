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
	"baton/internal/remote/lookup"
)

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
	number, answered := r.orders.open()
	r.host.Post(hold.Order{Number: number, From: from, Delivery: a, Lots: request.Lots})
	select {
	case answer := <-answered:
		if answer.Refusal != nil && (answer.Refusal.Code == wire.Malformed || answer.Refusal.Code == wire.Released) {
			return reply, answer.Refusal
		}
		reply.Accepted, reply.Refusal = answer.Accepted, answer.Refusal
		return reply, nil
	case <-ctx.Done():
		return reply, r.refusal(ctx.Err())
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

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
	"baton/internal/storage/lotstore"
)

// In one round a relay looks at so many pleas at most, and at so many of one volunteer.
const mostPleas, mostPleasEach = 64, 8

// A plea is a lot for which a keeper has asked the relay to make room.
type plea struct {
	from      identity.ID
	volunteer string
	delivery  *statement.Admitted
	order     wire.RepairOrder
}

func (p *plea) name() frame.Lot { return frame.Lot{Delivery: p.delivery.ID, Index: p.order.Lot} }

func (p *plea) bytes() int64 { return lotstore.FileBytes(p.delivery, p.order.Lot) }

// pleas are those of one round. The zero value has none.
type pleas struct {
	mu   sync.Mutex
	list []plea
}

// add notes a plea for a lot that has none. When the round is full, the volunteer with most pleas gives way.
func (ps *pleas) add(p plea) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	counts, most := map[string]int{}, 0
	for i, other := range ps.list {
		if other.name() == p.name() {
			return
		}
		if counts[other.volunteer]++; counts[other.volunteer] >= counts[ps.list[most].volunteer] {
			most = i
		}
	}
	switch own := counts[p.volunteer]; {
	case own >= mostPleasEach:
	case len(ps.list) < mostPleas:
		ps.list = append(ps.list, p)
	case own+1 < counts[ps.list[most].volunteer]:
		ps.list[most] = p
	}
}

func (ps *pleas) take() (list []plea) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	list, ps.list = ps.list, nil
	return list
}

func (r *relay) serveAskForRoom(_ context.Context, from identity.ID, request wire.RepairRequest) (wire.RepairReply, error) {
	reply := wire.RepairReply{Boot: r.boot}
	keeper, listed := r.follower.Roster().Get(from)
	if !listed {
		return reply, r.refusal(wire.Forbidden.Refuse("only relays on the roster ask for room"))
	}
	a, err := r.admitted(request.Grant)
	if err != nil {
		return reply, r.refusal(err)
	}
	for _, order := range request.Lots[:min(len(request.Lots), mostPleasEach)] {
		if order.Lot < 0 || order.Lot >= a.Geometry.Lots() {
			return reply, r.refusal(wire.Malformed.Refuse("the delivery has no such lot"))
		}
		// The relay finds the lot's holders itself.
		r.pleas.add(plea{from, keeper.Volunteer, a, wire.RepairOrder{LotOrder: wire.LotOrder{Lot: order.Lot}}})
	}
	return reply, nil
}

// needs reports whether a plea's lot has at most one source, can be made, and would count on this relay. It notes that
// source in the plea's order.
func (r *relay) needs(ctx context.Context, p *plea) bool {
	a, lot, relays := p.delivery, p.order.Lot, r.follower.Roster()
	self, listed := relays.Get(r.node.Key.ID())
	counter := placement.NewCounter(r.terms(a), relays)
	if !listed || r.lot(p.name()) != nil || !counter.Needs(lot, 0, &self) {
		return false
	}
	stripe := a.Geometry.Stripe(lot)
	found := r.findStripe(ctx, a, stripe)
	var sources []network.Peer
	volunteers := map[string]bool{}
	for _, w := range r.hear(ctx, a, lot, r.others(found.Of(lot)), nil, []int{lot}) {
		sources, volunteers[w.Relay.Volunteer] = repair.Union(sources, []network.Peer{w.Relay.Peer()}), true
	}
	p.order.Peers, p.order.Endangered = sources, len(sources) > 0
	known := slices.DeleteFunc(byColumn(a, stripe, found), func(holders []network.Peer) bool { return len(holders) == 0 })
	return counter.Needs(lot, len(volunteers), &self) && !volunteers[self.Volunteer] && (len(sources) > 0 || len(known) >= a.Geometry.Data)
}

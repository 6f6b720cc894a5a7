package relay

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/placement"
	"baton/internal/core/repair"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
)

// spares lets a drain end under churn. It needs one round in which k others hold every lot, and a relay with many lots
// always shares some with a relay that has just left. So once only such setbacks hold the drain up, it orders a spare
// copy of each lot. A lot is then short only if two of its holders leave together.
type spares struct {
	mu         sync.Mutex
	deliveries map[delivery.ID]*deliverySpares
	// In this round, some short lot has never been whole, or has been.
	unfinished, setback bool
	advanced            time.Time // the end of the last round that setbacks alone did not spoil
	wanted              bool
}

// deliverySpares is used by one count of its delivery at a time.
type deliverySpares struct {
	wereWhole delivery.LotSet
	due       map[int]time.Time         // when an ordered copy of a lot is no longer waited for
	shunned   map[identity.ID]time.Time // until when a relay that took no order gets none
}

// note takes the lots of a delivery that a round has found whole and short. It returns nil unless spares are wanted.
func (s *spares) note(id delivery.ID, whole, short delivery.LotSet) *deliverySpares {
	s.mu.Lock()
	defer s.mu.Unlock()
	d := s.deliveries[id]
	if d == nil {
		d = &deliverySpares{due: map[int]time.Time{}, shunned: map[identity.ID]time.Time{}}
		s.deliveries[id] = d
	}
	again := short.Intersect(d.wereWhole).Len()
	s.unfinished, s.setback = s.unfinished || again < short.Len(), s.setback || again > 0
	if d.wereWhole = d.wereWhole.Union(whole); !s.wanted {
		return nil
	}
	return d
}

// endRound makes spares wanted once setbacks alone have spoiled every round for so long.
func (s *spares) endRound(patience time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unfinished || !s.setback || s.advanced.IsZero() {
		s.advanced = time.Now()
	}
	s.unfinished, s.setback, s.wanted = false, false, time.Since(s.advanced) > patience
}

// orderSpares orders one more copy of each of lots, unless one is on its way.
func (r *relay) orderSpares(ctx context.Context, a *statement.Admitted, d *deliverySpares, lots delivery.LotSet, holdings []placement.Holding) {
	relays, policy := r.follower.Roster(), repair.NewPolicy(r.net.Timers)
	counter := placement.NewCounter(r.terms(a), relays)
	config := placement.Config{Geometry: a.Geometry, Copies: a.Copies, Counter: counter, Doubt: func(id identity.ID) (excluded, avoided bool) {
		return time.Now().Before(d.shunned[id]), false
	}}
	placer := placement.New(config, counter.Among(relays), rand.New(rand.NewPCG(rand.Uint64(), 0)))
	for _, h := range holdings {
		for lot := range h.Lots.All() {
			placer.Note(lot, h.Relay)
		}
	}
	due := map[int]time.Time{}
	for lot := range lots.All() {
		if due[lot] = d.due[lot]; time.Now().Before(due[lot]) {
			continue
		}
		target, err := placer.Pick(lot)
		if err != nil {
			continue
		}
		if r.orderSpare(ctx, a, lot, target.Peer(), holdings) {
			due[lot] = time.Now().Add(policy.FetchTimeout(a.Geometry))
		} else {
			d.shunned[target.ID] = time.Now().Add(policy.Turn)
		}
	}
	d.due = due
}

// orderSpare reports whether target has agreed to fetch a copy of lot.
func (r *relay) orderSpare(ctx context.Context, a *statement.Admitted, lot int, target network.Peer, holdings []placement.Holding) bool {
	order := wire.RepairOrder{LotOrder: wire.LotOrder{Lot: lot}, Spare: true}
	for _, h := range holdings {
		if h.Lots.Has(lot) && len(order.Peers) < wire.MaxPeers {
			order.Peers = append(order.Peers, h.Relay.Peer())
		}
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	reply, err := transport.Do(ctx, r.peers, target, wire.OrderRepair, wire.RepairRequest{Grant: a.Grant, Lots: []wire.RepairOrder{order}})
	return err == nil && reply.Accepted.Has(lot)
}

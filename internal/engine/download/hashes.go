package download

import (
	"slices"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/network"
	"baton/internal/engine/frame"
	"baton/internal/engine/tuning"
)

// coldTrips are the round trips of a question on a new connection.
const coldTrips = 3

// approach readies a stripe that has just opened. While the listing is on its way, asking
// for hashes opens as many connections as the scheduler will want for the contents.
func (m *Machine) approach(s *stripe) {
	for column, l := range s.lots[:m.g.Data] {
		soon := m.step == listing && m.config.Whole && m.g.Index(l.name.Index, 0) < m.g.Pieces()
		if soon && int64(column)*int64(tuning.OpeningBytes) < m.g.ContentBytes {
			m.askHolder(l, m.nextToAsk(l))
		}
	}
}

// askBeside asks for the hashes of a lot that is being pulled, if that takes no new connection.
func (m *Machine) askBeside(l *lot) {
	for _, h := range l.holders {
		if l.hashes == nil && l.askAgain.IsZero() && l.pulled.Len() > 0 && m.sched.Peer(h.peer.ID).Owed > 0 {
			m.askHolder(l, h)
		}
	}
}

func (m *Machine) ask(index int) {
	l := m.stripe(m.g.Stripe(index)).lots[m.g.Column(index)]
	l.asks++
	m.awaitHashes(l)
}

// awaitHashes says that something waits for a lot's hashes.
func (m *Machine) awaitHashes(l *lot) {
	if l.hashes != nil {
		m.answer(l)
	} else if l.urgent.IsZero() {
		l.urgent = m.now
		m.pressForHashes(l)
	}
}

// pressForHashes asks one holder after another for a lot's hashes, until all have failed or too much time has passed.
func (m *Machine) pressForHashes(l *lot) {
	if l.urgent.IsZero() {
		return
	}
	switch h := m.nextToAsk(l); {
	case h != nil && m.now.Sub(l.urgent) < tuning.LongWait:
		if !m.now.Before(l.askAgain) {
			m.askHolder(l, h)
		}
	case m.search.keepersAt.IsZero():
		m.askKeepersOnce()
		l.urgent = m.now
	default:
		for _, h := range l.holders {
			h.denied = true
		}
		l.hashless, l.urgent, l.askAgain = true, time.Time{}, time.Time{}
		l.stripe.troubled, m.changed = true, true
		m.offerAll(l)
		m.answer(l)
		m.pull(l, m.discard(l, l.inHand).Intersect(l.need))
	}
}

// nextToAsk returns the holder that was asked longest ago, or nil if none may answer. Among equals it prefers a
// holder that has a connection, and then the faster uplink.
func (m *Machine) nextToAsk(l *lot) (best *holding) {
	for _, h := range l.holders {
		switch {
		case h.down || h.denied || m.offers(l, h).Len() == 0:
		case best == nil || h.askedAt.Before(best.askedAt):
			best = h
		case h.askedAt.After(best.askedAt):
		case h.dialled && !best.dialled || h.dialled == best.dialled && h.directUplink() > best.directUplink():
			best = h
		}
	}
	return best
}

// directUplink returns the holder's declared uplink, or 0 if it can only be reached through a middle relay.
func (h *holding) directUplink() float64 {
	if network.OutboundOnly(h.peer.Addr) {
		return 0
	}
	return h.uplink
}

func (m *Machine) askHolder(l *lot, h *holding) {
	if h != nil && !h.denied && m.offers(l, h).Len() > 0 {
		h.askedAt, h.dialled = m.now, true
		l.askAgain = m.now.Add(tuning.SearchPause + coldTrips*m.sched.Peer(h.peer.ID).RoundTrip)
		m.sched.Send(h.peer, frame.WantHashes{Lot: l.name})
	}
}

func (m *Machine) gotHashes(r *relay, reply frame.Hashes) {
	l := m.openLot(reply.Lot)
	if l == nil || l.hashes != nil {
		return
	}
	h := l.holding(r)
	if h == nil || h.askedAt.IsZero() {
		return
	}
	switch rows := m.g.LotRows(l.name.Index); {
	case reply.Refusal != nil:
		h.denied = true
		m.refused(l, delivery.FirstRows(rows), r, reply.Refusal)
	case len(reply.Pieces) != rows || !m.config.IsRoot(l.name.Index, reply.Pieces):
		m.blame(l, r, delivery.FirstRows(rows))
	default:
		m.learn(l, reply.Pieces)
		return
	}
	h.askedAt, l.askAgain = time.Time{}, time.Time{}
	m.askHolder(l, m.nextToAsk(l))
	m.pressForHashes(l)
}

// learn takes in hashes that give the lot's root.
func (m *Machine) learn(l *lot, hashes []digest.Hash) {
	for row := range l.seen.All() {
		if l.unsure[row] != hashes[row] {
			m.finish(badParity(l))
		}
	}
	m.changed = m.changed || l.unsure != nil || l.stripe.troubled
	l.hashes, l.hashless, l.urgent, l.unsure, l.seen = hashes, false, time.Time{}, nil, delivery.RowSet{}
	for row := range l.probes.Without(l.inHand).All() {
		m.drop(l, row)
		m.tend(l.stripe, row)
	}
	if slices.ContainsFunc(l.holders, func(h *holding) bool { return h.denied }) {
		m.offerAll(l)
	}
	m.answer(l)
	m.useArrivals(l)
}

func (m *Machine) answer(l *lot) {
	for ; l.asks > 0; l.asks-- {
		m.out.Add(Answer{Lot: l.name.Index, Hashes: l.hashes})
	}
}

// sawUnproven notes the hash of a piece that was rebuilt while no holder gave its lot's hashes. Unless all such
// pieces are checked against the root, a sender with false parity could give two recipients different files.
func (m *Machine) sawUnproven(l *lot, row int, hash digest.Hash) {
	if l.unsure == nil {
		l.unsure = make([]digest.Hash, m.g.LotRows(l.name.Index))
	}
	l.unsure[row] = hash
	l.seen.Add(row)
	if l.seen.Len() < len(l.unsure) {
		return
	}
	if m.config.IsRoot(l.name.Index, l.unsure) {
		m.learn(l, l.unsure)
	} else {
		m.finish(badParity(l))
	}
}

// proveByRebuilding handles each unproven lot whose holders still give no hashes. It has the lot's other rows
// rebuilt too, only for their hashes, so that the root can be checked.
func (m *Machine) proveByRebuilding(s *stripe) {
	for _, l := range s.lots {
		if l.unsure != nil && !l.hashless && l.urgent.IsZero() {
			for _, h := range l.holders {
				h.denied = false
			}
			m.awaitHashes(l)
		}
		if l.unsure != nil && l.hashless {
			l.probes = l.probes.Union(delivery.FirstRows(len(l.unsure)).Without(l.seen).Without(l.need))
			m.need(l, l.probes)
		}
	}
}

func badParity(l *lot) error {
	return fault.Integrity.Errorf("lot %d, rebuilt from checked pieces, misses its signed root: the sender's parity is false", l.name.Index)
}

package upload

import (
	"cmp"
	"slices"
	"time"

	"baton/internal/engine/sched"
	"baton/internal/engine/tuning"
)

// turning shares the connections among the relays. There are nearly always enough for all that need one. If not,
// they wait in a queue, and a holder fills its lots from the others meanwhile.
type turning struct {
	conns, warm int
	connQueue   []*relay
	crowdedAt   time.Time     // when a relay last waited in the queue
	turnTrip    time.Duration // the round trip, also while the connected ones are unmeasured
}

// A turn is one relay's state in [turning].
type turn struct {
	warm, queued bool
	warmAt       time.Time
	trip         time.Duration // the least that any of its turns has shown, or zero
}

// turns returns how many relays may be connected, which leaves some connections for further flows.
func (m *Machine) turns() int { return max(m.conns-max(m.conns/8, tuning.LeastFlows), 1) }

// measureTurns remembers round trips, since the scheduler forgets a peer between its turns.
// Only the quickest are believed, since a short turn may see nothing but the line's queue.
func (m *Machine) measureTurns() {
	var trips []time.Duration
	for _, r := range m.relays {
		if peer := m.sched.Peer(r.ID); !peer.Heard.IsZero() {
			r.trip = min(cmp.Or(r.trip, peer.RoundTrip), peer.RoundTrip)
		}
		if r.trip > 0 && len(r.copies) > 0 {
			trips = append(trips, r.trip)
		}
	}
	m.turnTrip = max(m.roundTrip, quantile(trips, 1, 8))
}

// needs reports whether r has a use for a connection. A relay that is down is dialled until it is back, to be told
// what it may forget. A relay that has signed for all its lots is left alone until the roll call, as long as the
// roster lists it.
func (m *Machine) needs(r *relay) bool {
	if len(r.unsigned()) > 0 || r.owedForget || !r.downAt.IsZero() || r.rows > 0 {
		return true
	}
	return len(r.copies) > 0 && (r.unlisted || r.roll != nil || m.wantsReceipt(r) || m.rolling && r.warm && !m.crowded())
}

func (m *Machine) crowded() bool { return m.now.Sub(m.crowdedAt) < tuning.Standstill }

// connect has r kept connected and pinged, now or in its turn.
func (m *Machine) connect(r *relay) {
	switch {
	case r.queued:
	case r.warm:
		m.sched.Warm(r.Peer()) // its address may be new
	case m.warm < m.turns():
		r.warm, r.warmAt = true, m.now
		m.warm++
		m.sched.Warm(r.Peer())
	default:
		r.queued, m.connQueue, m.crowdedAt = true, append(m.connQueue, r), m.now
		m.sched.Cool(r.ID) // it may be an early pick
		m.sched.HangUp(r.ID)
		m.touchLotsOf(r)
	}
}

func (m *Machine) disconnect(r *relay) {
	if r.warm {
		r.warm = false
		m.warm--
	}
	if m.sched.Cool(r.ID); m.crowded() {
		m.sched.HangUp(r.ID)
	}
}

// takeTurns gives the relays at the head of the queue the connections of relays that have had their turn.
func (m *Machine) takeTurns() {
	// The calls that hand in a roll call may fail because the router's table is full of connections to holders that
	// have already answered.
	if (m.certifying || m.publishing) && m.now.Sub(m.handedInAt) > 2*tuning.AnswerTimeout+m.contact() {
		m.crowdedAt = m.now
	}
	for _, r := range m.relays {
		if m.warm+len(m.connQueue) > m.turns() && r.warm && m.now.Sub(r.warmAt) > tuning.AnswerTimeout && !m.inUse(r) {
			m.disconnect(r)
			m.touchRelay(r)
		}
	}
	for len(m.connQueue) > 0 && m.warm < m.turns() {
		r := m.connQueue[0]
		if m.connQueue, r.queued, m.crowdedAt = m.connQueue[1:], false, m.now; m.needs(r) {
			m.connect(r)
			m.touchLotsOf(r)
		}
	}
}

// inUse reports whether r is taking pieces, or an answer is soon to be expected of it.
func (m *Machine) inUse(r *relay) bool {
	return r.downAt.IsZero() && (r.rows > 0 || r.debt.owed > 0 && !r.debt.late || slices.ContainsFunc(r.unsigned(), func(h *holding) bool {
		return !h.debt.late && (h.state == reserved || h.lot.busy.Intersect(h.offered).Len() > 0)
	}))
}

// limited takes a new number of connections. With fewer, all relays begin again.
func (m *Machine) limited(n sched.Limited) {
	if m.conns = n.Conns; !n.Fewer {
		return
	}
	m.crowdedAt = m.now
	for _, r := range m.relays {
		r.refused = time.Time{}
		m.up(r.ID)
		m.disconnect(r)
		m.touchRelay(r)
	}
}

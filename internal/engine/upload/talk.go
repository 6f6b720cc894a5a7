package upload

import (
	"errors"
	"slices"

	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/wire"
	"baton/internal/engine/frame"
	"baton/internal/engine/machine"
	"baton/internal/engine/sched"
	"baton/internal/engine/tuning"
)

// greet handles a new connection to a relay. If it is the relay's home connection, greet repeats every request,
// since those sent on the previous home connection may be lost. Other connections carry only pieces.
func (m *Machine) greet(conn machine.Conn, id identity.ID, home bool) {
	if !home {
		return
	}
	m.homes[id] = conn
	r := m.byID[id]
	if r == nil {
		return
	}
	r.home, r.granted, r.owedForget, r.rollSent = conn, false, r.forget.Len() > 0, false
	for _, h := range r.unsigned() {
		h.state, h.ordered, h.rooted = reserved, false, false
	}
	m.update(r, func(f frame.Frame) { m.out.Add(machine.Send{Conn: conn, Frame: f}) })
	if len(r.copies) == 0 {
		m.touchRelay(r) // the relay has no lots, so the sender may no longer need a connection to it
	}
}

// unsigned returns r's copies in open stripes that it has not signed for.
func (r *relay) unsigned() (copies []*holding) {
	for _, h := range r.copies {
		if h.state < whole && h.lot.stripe.open {
			copies = append(copies, h)
		}
	}
	return copies
}

// tell sends r the requests that it has not had yet. It stays connected to r for as long as the upload needs r.
func (m *Machine) tell(r *relay) {
	if m.needs(r) {
		m.connect(r)
	}
	// Send nothing before the connection is open, since greet then sends everything. A Roll frame that went out
	// twice on one connection would get an extra answer, which would be mistaken for the answer to a later Roll.
	if _, connected := m.sched.PeerOf(r.home); connected && r.warm && r.downAt.IsZero() {
		m.update(r, func(f frame.Frame) { m.sched.Send(r.Peer(), f) })
	}
	if !m.needs(r) {
		m.disconnect(r)
	}
}

// update sends what r has not been told on its home connection.
func (m *Machine) update(r *relay, send func(frame.Frame)) {
	id := m.config.Delivery
	if r.owedForget {
		r.owedForget = false
		send(frame.Forget{Delivery: id, Lots: r.forget})
	}
	if unordered := slices.DeleteFunc(r.unsigned(), func(h *holding) bool { return h.ordered }); len(unordered) > 0 {
		grant := !r.granted
		r.granted = true
		for _, h := range unordered {
			h.ordered = true
		}
		m.reserve(r, unordered, grant, send)
	}
	copies := r.unsigned()
	for _, h := range copies {
		if s := h.lot.stripe; m.owesRoots(h) {
			send(frame.Roots{Delivery: id, Stripe: s.index, Signed: *s.roots})
			for _, other := range copies {
				other.rooted = other.rooted || other.lot.stripe == s
			}
		}
	}
	if m.ask(r); r.roll != nil && !r.rollSent {
		r.rollSent, r.askedAt = true, m.now
		send(*r.roll)
	}
}

// owesRoots reports whether the sender should now give h its stripe's roots. The holders of the stripe's first lot
// get them at once, and pass them on. Any other holder gets them only if it still lacks them when at most one row of
// its lot is left to send.
func (m *Machine) owesRoots(h *holding) bool {
	l := h.lot
	return !h.rooted && h.state < whole && l.stripe.roots != nil && m.confirmed && (l == l.stripe.lots[0] || l.all.Without(l.sent).Len() <= 1)
}

func (m *Machine) reserve(r *relay, copies []*holding, grant bool, send func(frame.Frame)) {
	for batch := range slices.Chunk(copies, wire.MaxOrders) {
		reserve := frame.Reserve{Delivery: m.config.Delivery, Placement: m.placement(r)}
		if grant {
			reserve.Grant, grant = m.grant, false
		}
		for _, h := range batch {
			reserve.Lots = append(reserve.Lots, wire.LotOrder{Lot: h.lot.name.Index, Peers: h.fellows()})
		}
		send(reserve)
	}
}

// fellows returns the other holders of h's lot that are worth asking.
func (h *holding) fellows() (peers []network.Peer) {
	for _, other := range h.lot.copies {
		if other != h && other.present() && len(peers) < wire.MaxPeers {
			peers = append(peers, other.relay.Peer())
		}
	}
	return peers
}

// placement returns the sender's signed list of the lots that it has placed on r. The list keeps the lots that the
// sender has dismissed, for two reasons: r may have signed for them, and r accepts only a few new lists that leave
// out an earlier lot.
func (m *Machine) placement(r *relay) custody.Placement {
	r.named = r.named.Union(r.lots(func(h *holding) bool { return h.placed }))
	if !m.config.Unplaced && !r.named.Equal(r.placement.Lots) {
		r.placement = m.config.Place(r.ID, r.named)
	}
	return r.placement
}

// got handles a frame from a relay. Only frames on its home connection count, since only those arrive in order.
func (m *Machine) got(e machine.Got) {
	id, _ := m.sched.PeerOf(e.Conn)
	r := m.byID[id]
	if r == nil || r.home != e.Conn {
		return
	}
	switch f := e.Frame.(type) {
	case frame.Have:
		if h := r.holding(f.Lot.Index); h != nil && f.Lot == h.lot.name {
			m.have(h, f)
		}
	case frame.Receipt:
		m.receipt(r, f)
	case frame.Decline:
		m.declined(r, f)
	}
}

func (m *Machine) have(h *holding, f frame.Have) {
	l, r := h.lot, h.relay
	switch {
	case f.Refusal != nil:
		m.wary = true
		m.dismiss(h)
		m.rest(r, 1, m.refusal(f.Refusal))
		return
	case f.Signed && l.stripe.encoded != l.all && m.config.Earlier == nil:
		m.bar(r, errors.New("it says that it has signed for a lot that has no root"))
		return
	case f.Signed && h.state >= whole:
		return
	}
	rows, state := f.Rows.Intersect(l.all), filling
	if f.Signed {
		rows, state = l.all, whole
	}
	if h.answered = true; h.state == reserved {
		h.taken = delivery.RowSet{}
	}
	d := &h.debt
	rises := state > h.state && (d.oldest == owesAnswer || state == whole) // merely repeating an answer on a new connection is not progress
	if d.paid += rows.Without(h.rows).Len(); d.owed > 0 && (rises || d.oldest >= 0 && rows.Has(d.oldest)) {
		row := timeFor(m.g.Width()*m.g.SealedBytes(), max(m.sched.Totals().Rate, 1)) // the time to upload one row; on a slow line, a holder's pieces come in bursts
		r.wait.note(d.age(m.now), m.now, tuning.Stall+min(row, 2*tuning.LongestQueue))
	}
	if rows.Len() > h.most {
		h.most, r.gainedAt = rows.Len(), m.now
	}
	h.missed = h.missed.Union(h.rows.Without(rows))
	h.taken, h.alone, h.rooted = h.taken.Without(rows), f.Alone, h.rooted || f.Rooted
	if h.rows, h.state = rows, state; state == whole {
		m.touchRelay(r)
	}
	m.touch(l)
}

// refusal returns a relay's refusal as an error. A claim that the delivery is released would end the upload, so
// refusal starts a job that checks it.
func (m *Machine) refusal(refusal *wire.Refusal) error {
	if refusal.Code == wire.Released {
		m.out.Add(CheckRelease{Refusal: refusal})
	}
	return refusal
}

func (m *Machine) refusedPiece(n sched.Refused) {
	r := m.byID[n.Peer]
	if r == nil || n.Piece.Lot.Delivery != m.config.Delivery {
		return
	}
	h := r.holding(n.Piece.Lot.Index)
	if h == nil || !m.g.HasPiece(n.Piece.Lot.Index, n.Piece.Row) {
		return
	}
	h.taken.Remove(n.Piece.Row)
	m.touch(h.lot)
	if n.Refusal == nil {
		return
	}
	if m.trouble = m.refusal(n.Refusal); n.Refusal.Code == wire.Unknown && h.state == filling {
		h.state, h.ordered, h.rooted = reserved, false, false
		m.touchRelay(r)
	}
}

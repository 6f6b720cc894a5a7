package download

import (
	"slices"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/placement"
	"baton/internal/core/wire"
	"baton/internal/engine/frame"
	"baton/internal/engine/sched"
	"baton/internal/engine/tuning"
)

// maxHolders bounds what lying keepers can add to one lot.
const maxHolders = 64

// A relay is what a holder has said and done. How fast it is, only the scheduler knows.
type relay struct {
	peer     network.Peer
	uplink   float64
	dialled  bool
	down     bool
	trouble  error     // why it is down, or its last refusal
	refusing time.Time // since when it has answered, and only with refusals
	refused  time.Time // when it last refused; time in which this machine slept is no evidence
	shunned  bool      // it has sent wrong bytes, and is only a last resort
	evidence
	audited time.Time
	pinged  time.Time
}

// A holding is one relay's claim to an open lot.
type holding struct {
	*relay
	gone    bool            // it has said that it lacks the lot
	wrong   delivery.RowSet // rows that it has sent wrong, or called damaged
	admits  bool            // it has called some rows damaged
	barred  delivery.RowSet // rows that it is not asked for just now
	denied  bool            // it has not given the lot's hashes, since the last search
	askedAt time.Time       // when it was last asked for the hashes
}

func (l *lot) holding(r *relay) *holding {
	if i := slices.IndexFunc(l.holders, func(h *holding) bool { return h.relay == r }); i >= 0 {
		return l.holders[i]
	}
	return nil
}

// offers returns the rows that h may be asked for.
func (m *Machine) offers(l *lot, h *holding) (rows delivery.RowSet) {
	if h.denied && l.hashless {
		return rows
	}
	return delivery.FirstRows(m.g.LotRows(l.name.Index)).Without(h.barred)
}

// mayGive reports whether a piece has a holder that is not down and may be asked for it.
func (m *Machine) mayGive(l *lot, row int) bool {
	return slices.ContainsFunc(l.holders, func(h *holding) bool { return !h.down && m.offers(l, h).Has(row) })
}

// works is [Machine.mayGive], but does not count holders that are refusing or have said that they lack the lot.
func (m *Machine) works(l *lot, row int) bool {
	return slices.ContainsFunc(l.holders, func(h *holding) bool {
		return !h.down && h.refusing.IsZero() && !h.gone && m.offers(l, h).Has(row)
	})
}

func (m *Machine) found(holders []Holder) {
	for _, holder := range holders {
		r := m.relays[holder.Peer.ID]
		if r == nil {
			r = &relay{}
			m.relays[holder.Peer.ID], m.met = r, append(m.met, r)
		}
		r.peer, r.uplink = holder.Peer, holder.Uplink
		for lot := range holder.Lots.All() {
			if lot < len(m.holders) && !slices.Contains(m.holders[lot], r) {
				known := m.holders[lot]
				m.holders[lot] = append(known[max(0, len(known)+1-maxHolders):], r)
			}
		}
	}
	for l := range m.openLots() {
		m.offerAll(l)
	}
	m.search.answered, m.changed = true, true
}

// offerAll brings the scheduler's sources of a lot up to date.
func (m *Machine) offerAll(l *lot) {
	known := m.holders[l.name.Index]
	l.holders = slices.DeleteFunc(l.holders, func(h *holding) bool {
		ousted := !slices.Contains(known, h.relay)
		if ousted {
			m.sched.Withdraw(l.name, h.peer.ID)
		}
		return ousted
	})
	var ids []identity.ID
	for _, r := range known {
		ids = append(ids, r.peer.ID)
	}
	if len(ids) > 0 {
		l.warm = placement.Warm(l.name.Delivery, l.name.Index, ids)
	}
	for _, r := range known {
		h := l.holding(r)
		if h == nil {
			h = &holding{relay: r}
			l.holders, l.hashless = append(l.holders, h), false
		}
		m.offer(l, h)
	}
}

func (m *Machine) offer(l *lot, h *holding) {
	if rows := m.offers(l, h); rows.Len() == 0 || h.shunned && !l.lastResort {
		m.sched.Withdraw(l.name, h.peer.ID)
	} else {
		source := sched.Source{Peer: h.peer, Uplink: h.uplink, Rows: rows}
		if h.peer.ID == l.warm {
			source.Warm = rows
		}
		m.sched.Offer(l.name, source)
	}
}

func (m *Machine) up(r *relay) {
	r.down, r.dialled = false, true
	for l := range m.openLots() {
		if h := l.holding(r); h != nil {
			l.hashless = l.hashless && h.denied
			if l.hashes == nil && l.askAgain.IsZero() && l.pulled.Len() > 0 {
				m.askHolder(l, h)
			}
		}
	}
}

func (m *Machine) down(r *relay, err error) {
	r.down, r.trouble, r.refusing = true, err, time.Time{}
	for l := range m.openLots() {
		if h := l.holding(r); h != nil && !h.askedAt.IsZero() {
			l.askAgain = time.Time{}
			m.pressForHashes(l)
		}
	}
}

// refused records a holder's refusal. It tells a holder that admits to having no good copy from a holder that only
// puts the request off.
func (m *Machine) refused(l *lot, rows delivery.RowSet, r *relay, refusal *wire.Refusal) {
	m.noteDenial(r, l.name.Index)
	switch h := l.holding(r); {
	case h != nil && refusal.Code == wire.Unknown:
		h.gone, h.barred = true, delivery.FirstRows(delivery.MaxRows)
		m.offer(l, h)
	case h != nil && refusal.Code == wire.Conflict:
		h.admits, h.wrong, h.barred = true, h.wrong.Union(rows), h.barred.Union(rows)
		m.offer(l, h)
	default:
		l.refusedAt, r.refused = m.now, m.now
		if r.trouble = refusal; r.refusing.IsZero() {
			r.refusing = m.now
		}
	}
}

// blame records that r alone sent these rows wrong, and audits the first of them so that r finds its own damage. r
// may have the only good copy of other pieces, so it stays as a last resort.
func (m *Machine) blame(l *lot, r *relay, rows delivery.RowSet) {
	first := !r.shunned
	if first || m.now.Sub(r.audited) >= tuning.SearchPause {
		r.audited = m.now
		m.out.Add(Audit{Peer: r.peer, Piece: frame.Piece{Lot: l.name, Row: lowest(rows)}, First: first})
	}
	r.shunned = true
	if h := l.holding(r); h != nil {
		h.wrong, h.barred = h.wrong.Union(rows), h.barred.Union(rows)
	}
	for other := range m.openLots() {
		if first && other.holding(r) != nil {
			other.lastResort = !slices.ContainsFunc(other.holders, func(h *holding) bool { return !h.shunned && !h.down && !h.gone })
			m.offerAll(other)
		}
	}
	m.offerAll(l)
}

// credit notes that r gave a piece of l that passed its check.
func (l *lot) credit(r *relay, row int) {
	r.refusing = time.Time{}
	r.served()
	if h := l.holding(r); h != nil {
		h.gone = false
		h.wrong.Remove(row)
	}
}

func lowest(rows delivery.RowSet) int {
	for row := range rows.All() {
		return row
	}
	return 0
}

package upload

import (
	"baton/internal/core/delivery"
	"baton/internal/engine/sched"
)

// route has a row's data put to its builder alone, or with a nil builder to its holders again.
func (m *Machine) route(p *rowParity, from, to *relay) {
	for _, l := range m.dataLots(p) {
		if l.via == nil {
			l.via = map[*relay]delivery.RowSet{}
		}
		if to == nil {
			l.entering.Remove(p.row)
			l.leftOut.Remove(p.row)
		}
		for _, r := range []*relay{from, to} {
			if r == nil {
				continue
			}
			rows := l.via[r]
			if rows.Remove(p.row); r == to {
				rows.Add(p.row)
			}
			switch l.via[r] = rows; {
			case r.holding(l.name.Index) != nil:
			case rows.Len() == 0:
				m.sched.Withdraw(l.name, r.ID)
			default:
				m.sched.Offer(l.name, sched.Source{Peer: r.Peer(), Uplink: r.uplink(), Rows: rows})
			}
		}
		m.touch(l)
	}
}

// entered notes a piece that a builder has taken and does not hold.
func (m *Machine) entered(l *lot, n sched.Moved) {
	if r := m.byID[n.Peers[0]]; l.entering.Has(n.Piece.Row) && r.holding(l.name.Index) == nil {
		l.leftOut.Add(n.Piece.Row)
	}
}

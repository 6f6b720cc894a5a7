package hold

import (
	"slices"

	"baton/internal/engine/build"
	"baton/internal/engine/frame"
	"baton/internal/engine/machine"
)

// entering is the data pieces that a sender puts to a builder which does not hold their lots.
// The sender's credit bounds them, since a piece shows in a Have only once it is passed on.
type entering struct {
	partial map[frame.Piece]*arrival
	passing []*fresh
}

func (m *Machine) rowOf(s *shelf, p frame.Piece) frame.Row {
	return frame.Row{Delivery: s.id, Stripe: s.admitted.Geometry.Stripe(p.Lot.Index), Index: p.Row}
}

// enterPut reports whether a put is for the builder.
func (m *Machine) enterPut(c *conn, put frame.Put) bool {
	s, e := m.sendersShelf(c, put.Piece.Lot.Delivery), &m.building.entering
	if s == nil || m.lot(put.Piece.Lot) != nil || !m.building.builder.Has(m.rowOf(s, put.Piece)) {
		return false
	}
	if e.partial == nil {
		e.partial = map[frame.Piece]*arrival{}
	}
	if e.partial[put.Piece] == nil && m.building.builder.Lacks(m.rowOf(s, put.Piece), s.admitted.Geometry.Column(put.Piece.Lot.Index)) {
		e.partial[put.Piece] = &arrival{buffer: m.lend(s.pieceBytes()), signature: put.Signature, gaps: []gap{{0, s.pieceBytes()}}}
	}
	return true
}

func (m *Machine) enterData(c *conn, r frame.Range) {
	s, a := m.sendersShelf(c, r.Lot.Delivery), m.building.partial[r.Piece]
	if s == nil || a == nil || r.End() > s.pieceBytes() {
		return
	}
	if a.fill(r) {
		m.out.Add(machine.Keep{Length: r.Length, Into: a.buffer, At: r.Offset})
	}
	if len(a.gaps) == 0 {
		delete(m.building.partial, r.Piece)
		m.budget.Limit -= s.pieceBytes()
		m.building.builder.Enter(m.rowOf(s, r.Piece), build.Made{Piece: r.Piece, Buffer: a.buffer, Signature: a.signature})
	}
}

// passEntered frees the pieces that their holders have taken.
func (m *Machine) passEntered() {
	b := &m.building
	b.passing = slices.DeleteFunc(b.passing, func(p *fresh) bool {
		s := m.shelves[p.piece.Lot.Delivery]
		if s == nil || b.built[p.piece] == p && p.unserved > 0 {
			return s == nil
		}
		if b.built[p.piece] == p {
			row := m.rowOf(s, p.piece)
			b.rows[row] = without(b.rows[row], p.piece)
			m.dropPiece(p.piece)
		}
		if s.newest() != nil {
			m.send(s.newest(), frame.Have{Lot: p.piece.Lot, Rows: only(p.piece.Row)})
		}
		return true
	})
}

func (m *Machine) dropPartial(row frame.Row) {
	s := m.shelves[row.Delivery]
	for column := 0; s != nil && column < s.admitted.Geometry.Data; column++ {
		piece := frame.Piece{Lot: frame.Lot{Delivery: s.id, Index: s.admitted.Geometry.Lot(row.Stripe, column)}, Row: row.Index}
		if a := m.building.partial[piece]; a != nil {
			m.giveBack(a.buffer, s.pieceBytes())
			delete(m.building.partial, piece)
		}
	}
}

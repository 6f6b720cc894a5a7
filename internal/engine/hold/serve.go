package hold

import (
	"cmp"
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/core/share"
	"baton/internal/core/wire"
	"baton/internal/engine/frame"
)

// A want is a range that is owed to a caller.
type want struct {
	frame.Range // the part that has not been handed to the socket yet
	lane        *lane
	account     share.Account
	granted     int   // the offset up to which it has had turns
	waitsIn     *fill // the fill in which it waits, while its piece is still arriving
	vouched     bool
	ended       bool
}

// A lane is a connection's wants for one claim, in order.
type lane struct {
	conn  *conn
	claim *claim
	wants []*want // the wants that still need a turn
}

func (m *Machine) gotWant(c *conn, by caller, w frame.Want, refusal *wire.Refusal) {
	r, l := w.Range, m.lotWith(w.Range.Piece)
	switch {
	case refusal != nil:
	case l == nil:
		refusal = errAbsent
	case m.onlyRelays && !by.isRelay:
		refusal = errBusy
	case !l.parent.admitted.Geometry.HasPiece(l.index, r.Row) || r.Offset < 0 || r.Length <= 0 || r.End() > l.parent.pieceBytes():
		refusal = errRange
	case !l.serves(r.Row) && !l.fill.coming.Has(r.Row):
		refusal = errNotYet
	case !m.charge(c, by.account, 1):
		refusal = errBusy
	}
	if refusal != nil {
		m.send(c, frame.Lack{Range: r, Refusal: m.refusing(refusal)})
		return
	}
	if !by.isRelay || w.Priority < wire.Handoff || w.Priority > wire.Endangered {
		w.Priority = wire.Receiving
	}
	owed := &want{Range: r, lane: m.laneFor(c, by, w.Priority), account: by.account, granted: r.Offset}
	c.wants = append(c.wants, owed)
	if l.serves(r.Row) {
		m.queue(owed)
	} else {
		owed.waitsIn, l.fill.waiting = l.fill, append(l.fill.waiting, owed)
	}
}

var (
	errRange  = wire.Malformed.Refuse("the range is not within a piece")
	errNotYet = wire.Unavailable.Refuse("the relay does not have that row yet")
)

func (l *lot) serves(row int) bool {
	return l.fill == nil || l.fill.rows.Has(row) && !l.fill.rebuilt.Has(row)
}

// wake goes through the wants that wait for the given rows of f. It queues a want whose piece has arrived, and
// refuses a want whose piece is no longer expected.
func (m *Machine) wake(f *fill, rows delivery.RowSet, why *wire.Refusal) {
	for _, w := range slices.Clone(f.waiting) {
		switch {
		case !rows.Has(w.Row):
		case f.state == Signed || !f.ended() && f.serves(w.Row):
			w.waitsIn, f.waiting = nil, without(f.waiting, w)
			m.queue(w)
		case f.ended() || !f.coming.Has(w.Row):
			m.lack(w, m.refusing(cmp.Or(why, errAbsent)))
		}
	}
}

// lack ends a want early with a Lack frame. The want's turns end later, when their reads and writes finish.
func (m *Machine) lack(w *want, refusal *wire.Refusal) {
	m.send(w.lane.conn, frame.Lack{Range: w.Range, Refusal: refusal})
	m.endWant(w)
}

func (m *Machine) endWant(w *want) {
	c := w.lane.conn
	w.ended, c.wants = true, without(c.wants, w)
	m.refund(c, w.account, 1)
	if w.waitsIn != nil {
		w.waitsIn.waiting = without(w.waitsIn.waiting, w)
	} else if w.granted < w.End() {
		m.unqueue(w)
	}
}

func (m *Machine) cancelWants(c *conn, piece frame.Piece) {
	for _, w := range slices.Clone(c.wants) {
		if w.Piece == piece {
			m.lack(w, nil)
		}
	}
	m.feed(c)
}

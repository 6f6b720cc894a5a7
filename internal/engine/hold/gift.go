package hold

import (
	"slices"
	"time"

	"baton/internal/core/custody"
	"baton/internal/core/identity"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/engine/frame"
	"baton/internal/engine/machine"
	"baton/internal/engine/tuning"
)

const (
	// A gift costs its donor nothing until its pieces come, so the gifts that are under way are bounded. Anyone can
	// make keys, so the smaller bound is for all donors of one sender.
	maxGifts, maxSendersGifts = 64, 8
	// giftPatience is how long a donor may take for a piece. At 20 kB/s that is enough for several at once.
	giftPatience = 10 * tuning.Stall
)

// A Gift offers a lot that no relay has. Its donor's right to read, its head and the lot's lack are checked. It ends in
// an [Answer].
type Gift struct {
	machine.News
	Number   uint64
	From     identity.ID
	Delivery *statement.Admitted
	Lot      int
	Head     custody.Head
}

// A gift lets one key besides the sender's put a fill's pieces. Each is checked against the lot's signed hashes. The
// fill stays open to keepers' orders and to the sender.
type gift struct {
	donor   identity.ID
	rows    int       // that the fill had at movedAt
	movedAt time.Time // when the fill last gained a row
}

func (m *Machine) gifted(e Gift) {
	refusal := m.takeGift(e)
	m.out.Add(Answer{Order: e.Number, Refusal: m.refusing(refusal)})
}

func (m *Machine) takeGift(e Gift) *wire.Refusal {
	a, name := e.Delivery, frame.Lot{Delivery: e.Delivery.ID, Index: e.Lot}
	l, f := m.lot(name), m.fill(name)
	switch released := m.Facts.Released(a.ID); {
	case released != nil:
		return released
	case l != nil && l.state == Signed:
		return wire.Conflict.Refuse("the relay has the lot")
	case f != nil && f.gift != nil && f.gift.donor == e.From:
		return nil
	case f != nil && (f.gift != nil || f.committing || f.rebuilt.Len() > 0 || f.placed && m.hearsSender(f.parent)), !m.hasRoomForGift(a.Sender):
		return errBusy // which does not tell that there is another donor
	case f == nil:
		if _, refusal := m.room(a, e.Lot); refusal != nil {
			return refusal
		}
		f = m.beginFill(a, e.Lot)
		m.tell(name, nil, true)
	}
	f.gift, f.parent.touched = &gift{donor: e.From, rows: f.rows.Len(), movedAt: m.now}, m.now
	f.hashes, f.roots = e.Head.Pieces, &e.Head.Roots
	m.commit(f)
	return nil
}

func (m *Machine) hasRoomForGift(sender identity.ID) bool {
	all, senders := 0, 0
	for _, s := range m.active {
		for _, f := range s.filling {
			if f.gift != nil {
				if all++; s.admitted.Sender == sender {
					senders++
				}
			}
		}
	}
	return all < maxGifts && senders < maxSendersGifts
}

// isGivenBy is false for a nil f.
func (f *fill) isGivenBy(c *conn) bool { return f != nil && f.gift != nil && f.gift.donor == c.peer }

// takesFrom reports whether c may put l's pieces.
func (l *lot) takesFrom(c *conn) bool { return l.parent.isSender(c) || l.fill.isGivenBy(c) }

func (s *deliveryLots) hasDonor(c *conn) bool {
	return slices.ContainsFunc(s.filling, func(f *fill) bool { return f.isGivenBy(c) })
}

func (m *Machine) watchGift(f *fill) {
	switch g := f.gift; {
	case g == nil:
	case f.rows.Len() > g.rows:
		g.rows, g.movedAt = f.rows.Len(), m.now
	case m.now.Sub(g.movedAt) > giftPatience:
		m.endGift(f, errAbsent)
	}
}

// endGift takes no more from f's donor, if it has one. It drops f, unless the sender or a keeper wants it here.
func (m *Machine) endGift(f *fill, why *wire.Refusal) {
	if f.gift == nil || f.ended() {
		return
	}
	m.endTaking(f, why)
	if f.gift = nil; !f.placed && f.repair == nil && !f.committing {
		m.drop(f, why)
	}
}

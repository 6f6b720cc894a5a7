package hold

import (
	"slices"
	"time"

	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/engine/frame"
	"baton/internal/engine/tuning"
)

// upload is the state of the relay's dealings with one delivery's sender.
type upload struct {
	senders   []*conn // oldest first
	roll      *roll
	placed    custody.Placements
	placement identity.Signature      // the last that was passed on
	placedAt  time.Time               // and when
	credit    int                     // as the sender was last told
	put       time.Time               // when its latest piece began to arrive
	builds    map[int]delivery.RowSet // whose parity the relay has begun to make, by stripe
	unspread  []unspread              // oldest first
	passed    time.Time               // when another holder last got bytes
}

// An unspread piece has come from the sender, and has not been passed on.
type unspread struct {
	piece frame.Piece
	since time.Time
}

func (s *deliveryLots) newest() *conn {
	if len(s.senders) == 0 {
		return nil
	}
	return s.senders[len(s.senders)-1]
}

// isBeingSent reports whether a live sender still waits for this very relay in a stripe. The sender replaces the
// stripe's holders itself. On crowded lines that outlasts the keepers' timeout, and their copies would take the
// room and the time that the sender needs.
func (m *Machine) isBeingSent(s *deliveryLots, stripe int) bool {
	return m.hearsSender(s) && slices.ContainsFunc(s.filling, func(f *fill) bool { return f.placed && s.admitted.Geometry.Stripe(f.index) == stripe })
}

func (m *Machine) hearsSender(s *deliveryLots) bool {
	return slices.ContainsFunc(s.senders, func(c *conn) bool { return m.now.Sub(c.heard) < 2*tuning.Stall })
}

func (m *Machine) senderCame(s *deliveryLots, c *conn) {
	if !slices.Contains(s.senders, c) {
		c.sends = slices.DeleteFunc(c.sends, func(old *deliveryLots) bool { return m.deliveries[old.id] != old })
		s.senders, c.sends = append(s.senders, c), append(c.sends, s)
	}
}

func (m *Machine) senderLeft(s *deliveryLots, c *conn) {
	if s.roll != nil && s.roll.conn == c {
		s.roll = nil
	}
	wasNewest := s.newest() == c
	if s.senders = without(s.senders, c); wasNewest && s.newest() != nil {
		m.send(s.newest(), frame.Credit{Delivery: s.id, Bytes: s.credit})
	}
}

// giveCredit tells a sender of a change in its credit that is worth a frame.
func (m *Machine) giveCredit(s *deliveryLots) {
	if credit := m.creditFor(s); s.newest() != nil && (credit < s.credit || credit > s.credit*3/2) {
		s.credit = credit
		m.send(s.newest(), frame.Credit{Delivery: s.id, Bytes: credit})
	}
}

// creditFor returns the credit for the sender of s, sharing the intake among the uploads. It gives none while the
// relay can't pass on what it already has of this upload. Nor does it let a new upload begin while the relay can't
// pass on those that have begun: their pieces would wait longer, and none would end sooner.
func (m *Machine) creditFor(s *deliveryLots) int {
	if m.outlet.saturated(m.now) && (m.isBehind(s) || s.put.IsZero() && m.intake.behind > 1) {
		return 0
	}
	uploads := m.intake.uploads
	if !m.isUploading(s) {
		uploads++
	}
	// The last quarter of the intake's memory is reserved for senders that use none of it yet.
	return min(max(tuning.IntakeBytes*3/4/max(uploads, 1)/s.pieceBytes(), 1), m.freshRoom(s)/s.pieceBytes()) * s.pieceBytes()
}

func (m *Machine) isUploading(s *deliveryLots) bool { return m.now.Sub(s.put) < tuning.Partial }

func (m *Machine) countUploads() {
	m.intake.uploads, m.intake.behind = 0, 0
	for _, s := range m.active {
		if m.isUploading(s) {
			if m.intake.uploads++; m.isBehind(s) {
				m.intake.behind++
			}
		}
	}
}

// freshRoom returns how many more bytes of s could stay in memory for the other holders. It is a limit only if
// pieces arrive so fast that they would push out others that have only just arrived. If the sender got that far
// ahead, every piece would have to be read back from the disk, twice.
func (m *Machine) freshRoom(s *deliveryLots) int {
	young := 0
	for _, p := range m.intake.fresh {
		if p.piece.Lot.Delivery == s.id && m.now.Sub(p.since) < tuning.Young {
			young += p.bytes
		}
	}
	if young < max(freshBytes/4, 2*s.pieceBytes()) {
		return tuning.IntakeBytes
	}
	if at := m.now.Add(tuning.Young); at.Before(m.sweepAt) {
		m.sweepAt = at
	}
	return freshBytes - young
}

// isBehind reports whether a piece of s has waited too long to be passed on, while other holders are at work. A
// piece that has waited for much longer is not held up by this relay.
func (m *Machine) isBehind(s *deliveryLots) bool {
	for len(s.unspread) > 0 && m.now.Sub(s.unspread[0].since) > tuning.Partial {
		s.unspread = s.unspread[1:]
	}
	return len(s.unspread) > 0 && m.now.Sub(s.unspread[0].since) > tuning.Spread && m.now.Sub(s.passed) < tuning.Spread
}

// passOn notes that a range has gone to another holder.
func (m *Machine) passOn(r frame.Range) {
	s := m.deliveries[r.Lot.Delivery]
	if s == nil || len(s.unspread) == 0 {
		return
	}
	if s.passed = m.now; r.End() == s.pieceBytes() {
		s.unspread = slices.DeleteFunc(s.unspread, func(u unspread) bool { return u.piece == r.Piece })
		if s.credit == 0 {
			m.giveCredit(s)
		}
	}
}

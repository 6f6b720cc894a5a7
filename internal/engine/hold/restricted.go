package hold

import (
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/engine/frame"
)

var errRestricted = wire.Unavailable.Refuse("the sender keeps this delivery to other relays")

func (m *Machine) allows(a *statement.Admitted, relay identity.ID) bool {
	return a.Holders.IsZero() || m.Facts.Allows(a, relay)
}

// isBarred reports whether serving a caller would take a delivery's bytes to a relay that
// its sender does not allow: the caller itself, or the middle relay of a user's connection.
func (m *Machine) isBarred(c *conn, s *shelf) bool {
	if c.peer != s.admitted.Sender && m.ticketFor(c, s) == nil {
		_, listed := m.Facts.Roster().Get(c.peer)
		return (listed || c.isRelay) && !m.Facts.Allows(s.admitted, c.peer)
	}
	self, _ := m.Facts.Roster().Get(m.Self)
	return self.OutboundOnly()
}

// noteBarred remembers a holder that may not know yet that the sender has allowed this relay.
// It refuses a whole [frame.Follow] with one answer, and says no more unless it is asked again.
func (m *Machine) noteBarred(holder identity.ID, have frame.Have) {
	s := m.shelves[have.Lot.Delivery]
	if s == nil || s.admitted == nil || s.admitted.Holders.IsZero() || have.Refusal == nil || have.Refusal.Code != errRestricted.Code {
		return
	}
	if m.pulls.holders[holder] != nil && !slices.Contains(s.barredBy, holder) {
		s.barredBy = append(s.barredBy, holder)
	}
}

// followAgain asks those holders once more, for the lots that are still filling.
func (m *Machine) followAgain(s *shelf) {
	for _, id := range s.barredBy {
		var lots []int
		for _, f := range s.filling {
			if w := f.fellow(id); w != nil && w.found {
				lots = append(lots, f.index)
			}
		}
		for batch := range slices.Chunk(lots, wire.MaxOrders) {
			m.sched.Send(m.pulls.holders[id].to, frame.Follow{Delivery: s.id, Lots: delivery.Lots(batch...)})
		}
	}
	s.barredBy = nil
}

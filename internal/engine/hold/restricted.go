package hold

import (
	"baton/internal/core/identity"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
)

// ErrRestricted is the answer to a request that would take a restricted delivery's bytes to another relay.
var ErrRestricted = wire.Unavailable.Refuse("the sender keeps this delivery to other relays")

func (m *Machine) allows(a *statement.Admitted, relay identity.ID) bool {
	return a.Holders.IsZero() || m.Facts.Allows(a, relay)
}

// isBarred reports whether serving a caller would take a delivery's bytes to a relay that
// its sender does not allow: the caller itself, or a middle relay.
func (m *Machine) isBarred(c *conn, s *deliveryLots) bool {
	if c.spliced {
		return true
	}
	if c.peer != s.admitted.Sender && m.ticketFor(c, s) == nil {
		_, listed := m.Facts.Roster().Get(c.peer)
		return (listed || c.isRelay) && !m.Facts.Allows(s.admitted, c.peer)
	}
	self, _ := m.Facts.Roster().Get(m.Self)
	return self.OutboundOnly()
}

package hold

// isReachable reports whether outbound-only holders can call this relay back.
func (m *Machine) isReachable() bool {
	self, listed := m.Facts.Roster().Get(m.Self)
	return listed && !self.OutOfReach && !self.OutboundOnly()
}

package hold

// isReachable reports whether outbound-only holders can call this relay back.
func (m *Machine) isReachable() bool {
	self, listed := m.Facts.Roster().Get(m.Self)
	return listed && !self.OutOfReach && !self.OutboundOnly()
}

// followMoved has f's holders dialled where the roster now lists them.
func (m *Machine) followMoved(f *fill) {
	if f.listedOn == m.Facts.Roster() {
		return
	}
	f.listedOn = m.Facts.Roster()
	for _, w := range f.fellows {
		if to, _, ok := m.listed(w.to.ID); ok && to != w.to {
			m.found(w.holder, to)
		}
	}
}

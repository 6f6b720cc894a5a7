package upload

import "baton/internal/core/roster"

// followMoved has the relays that a new roster lists at another address dialled there.
func (m *Machine) followMoved(relays *roster.Roster) {
	for _, r := range m.relays {
		if entry, listed := relays.Get(r.ID); listed && entry.Addr != r.Addr {
			r.Addr = entry.Addr
			m.touchRelay(r)
		}
	}
}

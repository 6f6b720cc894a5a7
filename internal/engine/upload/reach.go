package upload

import (
	"slices"

	"baton/internal/core/identity"
)

// reaching says whether the relays within reach could take all pieces. No piece is put unless they can.
type reaching struct {
	answered map[identity.ID]bool // until reached
	reached  bool                 // enough have answered for the upload to begin
	cutOff   error                // too many are down
}

func (m *Machine) mayPut() bool { return m.reached && m.cutOff == nil }

func (m *Machine) noteAnswer(id identity.ID) {
	if !m.reached {
		if m.answered[id] = true; m.placer != nil {
			m.reviewReach()
		}
	}
}

func (m *Machine) reviewReach() {
	could := m.mayPut()
	m.reached = m.reached || m.sent > 0 || m.placer.ReachesPlenty(func(id identity.ID) bool { return !m.answered[id] }) || m.allAnswered()
	if m.cutOff = nil; m.shortage != nil || !m.reached {
		m.cutOff = m.placer.CheckReached(m.isDown)
	}
	if could != m.mayPut() {
		for _, l := range m.active {
			m.touch(l)
		}
	}
}

// allAnswered reports whether every lot has its holders, and they have answered, but for those that wait for their turn.
func (m *Machine) allAnswered() bool {
	answered := func(h *holding) bool { return m.answered[h.relay.ID] || h.relay.queued }
	return len(m.active) > 0 && !slices.ContainsFunc(m.active, func(l *lot) bool { return l.count(answered) < m.config.Copies })
}

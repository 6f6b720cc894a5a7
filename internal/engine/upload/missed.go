package upload

import "baton/internal/engine/tuning"

// noteMissed gives spares to the lots of a relay that has left a ping unanswered, once the end is so near that the
// user would wait for each second until that relay is known to be down. If it answers after all, the spares that
// have not signed are dismissed. If many are silent at once, the fault is not theirs.
func (m *Machine) noteMissed() {
	hurry := m.timeLeft() < tuning.Standstill/2 && !m.crowded()
	misses := func(r *relay) bool { return hurry && r.downAt.IsZero() && m.sched.Peer(r.ID).Missed }
	missed := 0
	for _, r := range m.relays {
		if misses(r) {
			missed++
		}
	}
	few := missed <= max(len(m.relays)/(2*tuning.SlowPart), 1)
	for _, r := range m.relays {
		// A relay that is found down stays missed, or its spares would be dismissed just before they are needed.
		if is := misses(r) && (few || r.missed) || r.missed && !r.downAt.IsZero(); is != r.missed {
			r.missed = is
			m.touchLotsOf(r)
		}
	}
}

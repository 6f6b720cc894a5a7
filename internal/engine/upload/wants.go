package upload

import (
	"baton/internal/core/delivery"
	"baton/internal/core/placement"
)

// recount works out how many holders the lots of some stripes want, from the copies that they
// have now: one more for each that earns no credit, and one more if none is reachable.
func (m *Machine) recount(stripes []*stripe) {
	if !m.rolling {
		return
	}
	m.counter.Share = m.placer.Share()
	for _, s := range stripes {
		var holdings []placement.Holding
		for _, l := range s.lots {
			for _, h := range l.copies {
				held := placement.Holding{Relay: h.relay.Relay, Lots: delivery.Lots(l.name.Index)}
				if h.placed {
					held.Placed = held.Lots
				}
				if h.settled() {
					holdings = append(holdings, held)
				}
			}
		}
		for column, n := range m.counter.CountStripe(s.index, holdings) {
			l := s.lots[column]
			wanted := m.config.Copies
			if n.Unreached {
				wanted = max(wanted, n.Copies+1)
			}
			if wanted += l.count((*holding).settled) - n.Copies; wanted != l.wanted {
				l.wanted = wanted
				m.touch(l)
			}
		}
	}
}

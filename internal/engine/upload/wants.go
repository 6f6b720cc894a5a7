package upload

import (
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/core/placement"
)

// recount works out how many holders the lots of some stripes want, from the copies that they have now: one more
// for each copy that earns no credit, and one more if none is reachable.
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

// activeStripes returns the stripes that have an active lot.
func (m *Machine) activeStripes() (stripes []*stripe) {
	for _, l := range m.active {
		if !slices.Contains(stripes, l.stripe) {
			stripes = append(stripes, l.stripe)
		}
	}
	return stripes
}

package download

import (
	"time"

	"baton/internal/core/delivery"
	"baton/internal/engine/tuning"
)

// review looks at a stripe's stuck pieces, and rebuilds the lowest rows that there is room for.
func (m *Machine) review(s *stripe) {
	var rows delivery.RowSet
	for _, l := range s.lots {
		if l.pulled.Len() > 0 && len(l.holders) < 2 {
			m.askKeepersOnce()
		}
		m.noteStuck(l)
		rows = rows.Union(l.stuck.Intersect(l.need))
	}
	s.troubled = rows.Len() > 0
	for row, running := range s.rebuilds {
		if running != nil {
			s.troubled = true
			m.tend(s, row)
		}
	}
	for row := range rows.All() {
		if m.stalled() {
			m.block(s, row, m.missing(s, row))
		}
		if s.rebuilds[row] == nil && !m.startRebuild(s, row, nil) {
			return
		}
	}
}

func (m *Machine) noteStuck(l *lot) {
	var stuck delivery.RowSet
	if l.pulled.Len() > 0 {
		stuck = m.sched.Stuck(l.name)
	}
	if (stuck.Len() > 0 || m.isLate(l)) && !l.lastResort {
		l.lastResort = true
		m.offerAll(l)
		stuck = m.sched.Stuck(l.name)
	}
	if m.isLate(l) {
		stuck = l.pulled
	}
	if l.stuck = stuck; stuck.Len() == 0 {
		l.stuckAt = time.Time{}
		return
	}
	if l.stuckAt.IsZero() {
		l.stuckAt = m.now
	}
	if !l.sought && !m.works(l, lowest(stuck)) {
		l.sought = true
		m.askKeepers()
	}
}

// isLate reports whether all holders of a lot together are so slow that its parity would come sooner.
func (m *Machine) isLate(l *lot) bool {
	if l.pulled.Len() == 0 || len(l.holders) == 0 {
		return false
	}
	rate := m.sched.Totals().Rate
	if m.stalled() || rate == 0 {
		tried := m.now.Sub(l.pulledAt) > tuning.AnswerTimeout || l.refusedAt.After(l.pulledAt) // or a rebuild's inputs would fail before they were asked for
		return m.stalled() && tried
	}
	fetching := time.Duration(float64(l.pulled.Len()*m.g.SealedBytes()) / rate * float64(time.Second))
	// Without the extra time, a flow in slow start passes for a slow holder.
	return m.sched.Late(m.sched.EndOf(l.name), coldTrips*m.sched.Peer(l.holders[0].peer.ID).RoundTrip+fetching+tuning.AnswerTimeout)
}

// missing returns the columns of a row that a rebuild would make.
func (m *Machine) missing(s *stripe, row int) (columns []int) {
	for _, l := range s.lots[:m.g.Data] {
		if l.need.Has(row) && l.stuck.Has(row) && m.canTake(l, row) && (!l.seen.Has(row) || !m.mustProveFirst(l, row)) {
			columns = append(columns, l.column)
		}
	}
	return columns
}

// isWorthRebuilding reports whether a stuck piece is worth many pieces of traffic: the keepers
// know no holder that works, or its holders have been late for long. A refusal that is not fresh
// is about to be tried again, and the overload behind it may have ended.
func (m *Machine) isWorthRebuilding(l *lot, row int) bool {
	if age := m.now.Sub(l.refusedAt); age > 2*tuning.SearchPause && age < tuning.LongWait && m.mayGive(l, row) {
		return false
	}
	asking := m.search.due || m.search.running && m.search.reach != Everyone
	return l.sought && !asking && !m.works(l, row) || m.now.Sub(l.stuckAt) >= tuning.LongWait
}

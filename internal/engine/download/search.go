package download

import (
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/network"
	"baton/internal/engine/frame"
	"baton/internal/engine/tuning"
)

// lossRounds is how many consecutive searches of [Everyone] must find a row beyond repair.
const lossRounds = 2

// A search is the state of the search for holders. Only one [Search] runs at a time.
type search struct {
	answered bool // a search has answered, so pieces can be asked for

	due, running bool
	reach        Reach
	beganAt      time.Time
	keepersAt    time.Time // when the keepers last answered
	notBefore    time.Time
	forgivenAt   time.Time

	unheard      bool // as the last search of everyone said
	silent, away []network.Peer
	waitedSince  time.Time // when the first complete search ended since a piece became blocked
	blocked      bool      // some piece can be neither fetched nor rebuilt
	inVain       int       // searches that have ended since then
	lost         int       // consecutive searches of everyone that showed a loss
}

// starting reports whether more of the handoff's signers may yet be named.
func (s *search) starting() bool { return s.beganAt.IsZero() || s.running && s.reach == Signers }

// askKeepers starts a search soon, unless they are being asked.
func (m *Machine) askKeepers() {
	m.search.due = m.search.due || !m.search.running || m.search.starting()
}

func (m *Machine) askKeepersOnce() {
	if m.search.keepersAt.IsZero() {
		m.askKeepers()
	}
}

func (m *Machine) startSearch() {
	s := &m.search
	stale := m.needed > 0 && m.now.Sub(s.beganAt) >= tuning.Refresh
	if s.running || m.now.Before(s.notBefore) || !s.due && !s.blocked && !stale {
		return
	}
	switch {
	case s.beganAt.IsZero():
		s.reach = Signers
	case s.blocked && s.inVain > 0:
		s.reach = Everyone
	default:
		s.reach = Keepers
	}
	s.due, s.running, s.beganAt = false, true, m.now
	m.out.Add(Search{Reach: s.reach})
}

func (m *Machine) searched(e Searched) {
	s := &m.search
	s.running, s.answered, m.changed = false, true, true
	if e.Released != nil && m.needed > 0 {
		m.finish(e.Released)
	}
	if s.reach == Signers {
		return
	}
	if s.reach == Everyone {
		s.unheard, s.silent, s.away = e.Unheard, e.Silent, e.Away
	}
	if len(e.Listed) > 0 {
		m.noteListed(e.Listed)
	}
	s.keepersAt = m.now
	s.notBefore = m.now.Add(min(tuning.SearchPause<<min(s.inVain, 8), tuning.LongWait))
	if s.blocked {
		s.inVain++
		m.judge(s.reach == Everyone && !e.Partial)
	}
	m.forgive()
}

// forgive gives holders another try. Wrong bytes may have been damaged in transit, or repaired since the audit. But
// asking for them again costs a piece, so that is done rarely.
func (m *Machine) forgive() {
	all := m.search.reach == Everyone && m.now.Sub(m.search.forgivenAt) >= tuning.Refresh
	if all {
		m.search.forgivenAt = m.now
	}
	for l := range m.openLots() {
		l.failed, l.unread = delivery.RowSet{}, delivery.RowSet{}
		for _, h := range l.holders {
			if m.search.blocked || !h.gone {
				h.denied, h.barred = false, h.barred.Intersect(h.wrong)
			}
			if all {
				h.barred = delivery.RowSet{}
			}
			if h.down && l.stripe.troubled && !h.pinged.Equal(m.now) { // the scheduler tries only those that it needs
				h.pinged = m.now
				m.sched.Send(h.peer, frame.Ping{})
			}
		}
		l.hashless = l.hashless && m.nextToAsk(l) == nil
		m.offerAll(l)
	}
}

// block notes stuck pieces that their row can't rebuild. While holders work and
// bytes arrive, a piece is only late, and nobody needs to be searched for.
func (m *Machine) block(s *stripe, row int, columns []int) {
	for _, column := range columns {
		l := s.lots[column]
		if !m.works(l, row) || m.stalled() {
			l.blocked.Add(row)
			m.search.blocked = true
		}
	}
}

// unblock starts the count of searches anew, since a blocked piece has come. The next
// review finds those that are still blocked.
func (m *Machine) unblock() {
	for l := range m.openLots() {
		l.blocked = delivery.RowSet{}
	}
	s := &m.search
	s.blocked, s.waitedSince, s.inVain, s.lost, m.changed = false, time.Time{}, 0, 0, true
	if soon := m.now.Add(tuning.SearchPause); soon.Before(s.notBefore) {
		s.notBefore = soon
	}
}

package upload

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"baton/internal/core/identity"
	"baton/internal/engine/frame"
	"baton/internal/engine/sched"
	"baton/internal/engine/tuning"
)

func (m *Machine) down(n sched.Down) {
	if r := m.byID[n.Peer]; r != nil && r.downAt.IsZero() {
		r.downAt, r.refused, m.nextReview = m.now, m.now, m.now
		m.blame(r, len(r.copies), cmp.Or(n.Err, errors.New("it does not answer")))
		m.touchLotsOf(r)
		m.touchRelay(r)
	}
}

func (m *Machine) up(id identity.ID) {
	r := m.byID[id]
	if r == nil || r.downAt.IsZero() {
		return
	}
	for _, h := range r.copies {
		if h.gone {
			h.gone = false
			m.placer.Note(h.lot.name.Index, r.Relay)
			m.regroup(h.lot)
		}
	}
	r.downAt = time.Time{}
	m.reconsider(r)
	m.touchLotsOf(r)
	m.touchRelay(r)
}

// judgeSilence gives up the copies of a relay that is down. While there is time, a signed copy is worth the wait
// for a reboot. A copy that is still filling is not, since a reboot would end it.
func (m *Machine) judgeSilence(r *relay, fresh time.Duration) {
	if r.downAt.IsZero() || !m.lineWorked(r.downAt) {
		return
	}
	hurry := m.sched.Late(m.now.Add(tuning.Standstill+fresh), 0)
	for _, h := range slices.Clone(r.copies) {
		if !h.gone && (hurry || m.idle(r.downAt) && (h.state < whole || m.now.Sub(r.downAt) > tuning.Reboot)) {
			if h.gone = true; hurry && !m.surveying {
				m.staff(h.lot) // while the placer still counts h, it picks a spare: a relay that is fast and reachable
			}
			m.placer.Drop(h.lot.name.Index, r.ID)
			m.regroup(h.lot)
		}
	}
}

// inDoubt reports whether silence may be the fault of the sender's own line.
func (m *Machine) inDoubt() bool {
	holders, undecided := false, false
	for _, r := range m.relays {
		if heard := m.sched.Peer(r.ID).Heard; heard.After(m.heard) {
			m.heard = heard
		}
		if r.warm && slices.ContainsFunc(r.copies, (*holding).present) {
			holders, undecided = true, undecided || !r.downAt.IsZero()
		}
	}
	if m.now.Sub(m.heard) > tuning.AnswerTimeout/2 {
		m.pingHolders()
	}
	silent := holders && m.now.Sub(m.heard) > tuning.AnswerTimeout
	switch {
	case silent && undecided && m.outage.IsZero():
		m.outage = m.now
	case m.heard.After(m.outage) && !m.outage.IsZero():
		if m.now.Sub(m.outage) > m.config.Probe && !m.surveying {
			m.survey(nil, true)
		}
		m.outage = time.Time{}
	}
	if !undecided {
		m.doubtUntil = time.Time{}
	} else if !m.outage.IsZero() && m.rosterAt.Before(m.outage) {
		m.doubtUntil = m.now.Add(tuning.Standstill)
		m.fetchRoster()
	}
	return m.now.Before(m.doubtUntil) || silent && m.outage.IsZero()
}

// pingHolders makes sure that a silence is no mere pause.
func (m *Machine) pingHolders() {
	for _, r := range m.relays {
		if r.warm && r.downAt.IsZero() && !m.sched.Peer(r.ID).Heard.IsZero() {
			m.sched.Send(r.Peer(), frame.Ping{})
		}
	}
}

// lineWorked reports whether some peer has answered since then.
func (m *Machine) lineWorked(since time.Time) bool {
	return m.heard.After(since) || !m.outage.IsZero() && !m.rosterAt.Before(m.outage)
}

func (m *Machine) excuse(by time.Duration) {
	m.keptAt = m.now
	for _, r := range m.relays {
		r.debt.postpone(by, m.now)
	}
	for _, l := range m.active {
		for _, h := range l.copies {
			h.debt.postpone(by, m.now)
		}
	}
}

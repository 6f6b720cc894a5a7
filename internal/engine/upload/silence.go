package upload

import (
	"cmp"
	"errors"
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
	if r.gone {
		for _, h := range r.copies {
			m.placer.Note(h.lot.name.Index, r.Relay)
			m.regroup(h.lot)
		}
	}
	r.downAt, r.gone, r.gainedAt = time.Time{}, false, m.now
	m.reconsider(r)
	m.touchLotsOf(r)
	m.touchRelay(r)
}

// inDoubt reports whether silence may be the fault of the sender's own link.
func (m *Machine) inDoubt() bool {
	holders, undecided := false, false
	for _, r := range m.relays {
		if heard := m.sched.Peer(r.ID).Heard; heard.After(m.heard) {
			m.heard = heard
		}
		if len(r.copies) > 0 && !r.gone {
			holders, undecided = true, undecided || !r.downAt.IsZero()
		}
	}
	if m.now.Sub(m.heard) > tuning.Patience/2 {
		m.pingHolders()
	}
	silent := holders && m.now.Sub(m.heard) > tuning.Patience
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
		if len(r.copies) > 0 && r.downAt.IsZero() && !m.sched.Peer(r.ID).Heard.IsZero() {
			m.sched.Send(r.Peer(), frame.Ping{})
		}
	}
}

// linkWorked reports whether some peer has answered since then.
func (m *Machine) linkWorked(since time.Time) bool {
	return m.heard.After(since) || !m.outage.IsZero() && !m.rosterAt.Before(m.outage)
}

func (m *Machine) excuse(by time.Duration) {
	m.keptAt = m.now
	for _, r := range m.relays {
		r.gainedAt = m.now
		r.debt.postpone(by, m.now)
	}
	for _, l := range m.active {
		for _, h := range l.copies {
			h.debt.postpone(by, m.now)
		}
	}
}

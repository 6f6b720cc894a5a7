package download

// A holder may pass all the keepers' audits and still serve no recipient. Only a download sees that, so it tells them.

import (
	"time"

	"baton/internal/engine/tuning"
)

// leastDenials is how often a holder must have failed to serve before it is reported.
const leastDenials = 4

// A silence is the time since a holder last sent a byte of a piece, as far as it was asked for any.
type silence struct {
	since, last time.Time // the first and the latest scan that found it silent
	scans       int
}

// noteDenial counts a refusal.
func (m *Machine) noteDenial(r *relay) {
	if r.denials++; r.denials == 1 {
		r.denying = m.now
	} else if r.denials >= leastDenials && m.now.Sub(r.denying) >= m.patience() {
		m.complain(r)
	}
}

// noteSilences counts the holders that owe bytes and send none, or that have just failed to answer. Time in which
// no holder is heard does not count, since this machine may be asleep or its own line at fault. A failure in that time
// makes that likely, and clears all holders.
func (m *Machine) noteSilences() {
	heard, failed, passed := false, false, m.now.Sub(m.listenedAt)
	for _, r := range m.met {
		peer := m.sched.Peer(r.peer.ID)
		heard, failed = heard || m.now.Sub(peer.Heard) < tuning.AnswerTimeout, failed || peer.Failed.After(m.listenedAt)
	}
	m.listenedAt = m.now
	for _, r := range m.met {
		peer, s := m.sched.Peer(r.peer.ID), &r.silence
		if peer.Fed.After(s.since) {
			s.scans = 0
		}
		switch {
		case !heard && failed:
			*s = silence{last: m.now}
		case !heard || passed > tuning.AnswerTimeout:
			s.since, s.last = s.since.Add(passed), s.last.Add(passed)
		case s.scans >= leastDenials && s.last.Sub(s.since) >= m.patience():
			if m.now.Sub(s.last) >= m.patience()/4 { // it may have returned, and its bytes be on their way
				m.complain(r)
			}
		case peer.Owed > 0 || peer.Failed.After(s.last):
			if s.scans, s.last = s.scans+1, m.now; s.scans == 1 {
				s.since = m.now
			}
		}
	}
}

// patience returns how long a holder may fail before it is reported: the grace that keepers give a silent holder.
func (m *Machine) patience() time.Duration {
	const least = 3 * time.Second // however fast the timers
	return max(m.config.Timers.Grace, least)
}

// complain tells the keepers of a holder, once.
func (m *Machine) complain(r *relay) {
	if !r.reported {
		r.reported = true
		m.out.Add(Complain{Holder: r.peer.ID})
	}
}

package download

// A holder may pass all the keepers' audits and still serve no recipient. Only a download sees that, so it tells them.
// A report costs a copy of each of the holder's lots. So it needs evidence that the holder keeps back what the keepers
// count on: being slow is none, and nor is lacking a lot for which they don't list it. See journal/reporting-holders.md.

import (
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/engine/tuning"
)

// leastDenials is how often a holder must have failed to serve before it is reported.
const leastDenials = 4

// A streak counts a holder's failures of one kind since it last served.
type streak struct {
	since, last time.Time
	count       int
}

func (s *streak) add(now time.Time) {
	if s.count, s.last = s.count+1, now; s.count == 1 {
		s.since = now
	}
}

// isLong reports whether the streak is too long for chance.
func (s *streak) isLong(patience time.Duration) bool {
	return s.count >= leastDenials && s.last.Sub(s.since) >= patience
}

// postpone leaves out some time that is no evidence.
func (s *streak) postpone(by time.Duration) { s.since, s.last = s.since.Add(by), s.last.Add(by) }

// evidence is what speaks against a holder.
type evidence struct {
	denials  streak // it has put requests off, or said that it has no good copy of a lot
	denied   int    // the latest such lot
	failures streak // it could not be dialled, did not answer, or hung up
	waits    streak // it owed bytes at a scan
	reported bool
}

// served clears a holder that has given a whole piece. Some bytes of one don't excuse refusing the rest.
func (e *evidence) served() { e.denials = streak{} }

// A keepersList is the lots for which the keepers last listed each holder.
type keepersList struct {
	lots    map[identity.ID]delivery.LotSet
	askedAt time.Time
}

// noteDenial counts a holder's refusal of a lot. An honest holder tells the keepers of a lot that it has lost, and may
// be copying it again. So no answer speaks against it unless they list it for the lot after they have had time to
// learn better.
func (m *Machine) noteDenial(r *relay, lot int) {
	list := &m.keepersList
	if !list.askedAt.IsZero() && !list.lots[r.peer.ID].Has(lot) {
		return
	}
	r.denied = lot
	r.denials.add(m.now)
	switch learned := r.denials.since.Add(m.patience()); {
	case !r.denials.isLong(m.patience()):
	case !list.askedAt.Before(learned):
		m.complain(r)
	case m.search.beganAt.Before(learned):
		m.askKeepers()
	}
}

// noteListed takes the keepers' answer to the search that has just ended.
func (m *Machine) noteListed(holders []Holder) {
	list := keepersList{lots: map[identity.ID]delivery.LotSet{}, askedAt: m.search.beganAt}
	for _, h := range holders {
		list.lots[h.Peer.ID] = h.Lots
	}
	for _, r := range m.met {
		if !list.lots[r.peer.ID].Has(r.denied) {
			r.denials = streak{}
		}
	}
	m.keepersList = list
}

// noteSilences looks at the holders that send no bytes. Time in which no holder is heard does not count, since this
// machine may be asleep or its own line at fault. A failure in that time makes that likely, and clears all holders.
func (m *Machine) noteSilences() {
	heard, failed, before := false, false, m.listenedAt
	for _, r := range m.met {
		peer := m.sched.Peer(r.peer.ID)
		heard, failed = heard || m.now.Sub(peer.Heard) < tuning.AnswerTimeout, failed || peer.Failed.After(before)
	}
	m.listenedAt = m.now
	for _, r := range m.met {
		switch passed := m.now.Sub(before); {
		case m.sched.Peer(r.peer.ID).Fed.After(before), !heard && failed:
			r.failures, r.waits = streak{}, streak{}
		case !heard || passed > tuning.AnswerTimeout:
			r.failures.postpone(passed)
			r.waits.postpone(passed)
		default:
			m.noteSilence(r, before)
		}
	}
}

// noteSilence looks at a holder that has sent no bytes since the scan before. The scheduler takes requests back from a
// slow holder before their turn comes, so its waits only raise a doubt. To settle that, one is left to stall.
func (m *Machine) noteSilence(r *relay, before time.Time) {
	peer := m.sched.Peer(r.peer.ID)
	if peer.Owed > 0 {
		r.waits.add(m.now)
	}
	if r.waits.isLong(m.patience() / 2) {
		m.sched.Insist(r.peer.ID)
	}
	switch {
	case r.waits.isLong(m.patience()) && peer.Stalled.After(r.waits.since):
		m.complain(r)
	case r.failures.isLong(m.patience()):
		if m.now.Sub(r.failures.last) >= m.patience()/4 { // it may have returned, and its bytes be on their way
			m.complain(r)
		}
	case peer.Failed.After(before):
		r.failures.add(m.now)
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

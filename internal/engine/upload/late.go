package upload

import (
	"errors"
	"slices"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/placement"
	"baton/internal/engine/tuning"
)

// A debt is what a holder owes: an answer, rows that others have, its signature or
// its receipt. It lasts from when the holder last owed nothing.
type debt struct {
	owed, paid    int
	since, paidAt time.Time
	// row is the first that is owed, since rowAt. Others may pass it for ever.
	row   int
	rowAt time.Time
	// late says that a spare would help, and stuck that nothing comes of it at all.
	// Both hold until all is paid.
	late, stuck bool
}

// set notes that so many things are owed.
func (d *debt) set(owed, row int, now time.Time) {
	if owed == 0 || d.owed == 0 {
		*d = debt{since: now, paidAt: now, rowAt: now}
	}
	if row != d.row {
		d.row, d.rowAt = row, now
	}
	d.owed = owed
}

// left predicts how long the rest will take, from how it has gone so far.
func (d *debt) left(now time.Time) time.Duration {
	if d.owed == 0 {
		return 0
	}
	return max(now.Sub(d.since)/time.Duration(d.paid+1)*time.Duration(d.owed), now.Sub(d.rowAt))
}

// postpone takes a time in which the sender could not hear out of the debt's age.
func (d *debt) postpone(by time.Duration, now time.Time) {
	for _, at := range []*time.Time{&d.since, &d.paidAt, &d.rowAt} {
		*at = at.Add(min(by, now.Sub(*at)))
	}
}

// judging is what the upload knows of its holders as a whole.
type judging struct {
	reviewedAt time.Time
	keptAt     time.Time // when a piece last came further, or none was to be put
	// usual is how long most holders take to pay, and usualPace how long they took.
	usual, usualPace, usualAnswer, roundTrip time.Duration
	backlog                                  time.Duration // of the sender's own link, behind which any question waits
	// While no relay is heard, the sender's own link may be down. None is taken to
	// be gone until doubtUntil, which stays ahead until some peer has answered.
	heard, outage, doubtUntil time.Time
}

func (r *relay) uplink() float64 { return float64(placement.Uplink(&r.Relay)) }

// charge works out what l's holders owe.
func (m *Machine) charge(l *lot) {
	out := l.out()
	l.sight(out, m.now)
	for _, h := range l.copies {
		owed, row := 0, -1
		switch {
		case h.state >= whole || !h.present():
		case h.rows == l.all && l.stripe.roots != nil && m.confirmed:
			owed = 1
		default:
			rows := out.Union(h.has()).Without(h.rows)
			owed = rows.Len()
			row, _ = first(rows)
			if h.state == reserved || (l.slow || l.rescued) && l.busy.Intersect(h.offered) != (delivery.RowSet{}) {
				owed = max(owed, 1)
			}
		}
		wasLate := h.debt.late
		if h.debt.set(owed, row, m.now); wasLate && owed == 0 {
			m.touch(l)
		}
	}
}

// gain notes that h has paid so many things.
func (m *Machine) gain(h *holding, n int) {
	r, d := h.relay, &h.debt
	if r.gainedAt = m.now; d.owed > 0 {
		r.pace = (r.pace + m.now.Sub(d.paidAt)) / 2
		d.paid, d.paidAt, d.stuck = d.paid+n, m.now, false
	}
}

// judge finds the holders that are gone, late or stuck.
func (m *Machine) judge() {
	elapsed := m.now.Sub(m.reviewedAt)
	m.reviewedAt = m.now
	if totals := m.sched.Totals(); totals.Kept > m.mostKept || totals.Left == 0 || m.keptAt.IsZero() {
		m.keptAt = m.now
	}
	// Nobody is judged for a time in which the sender slept, or in which its roll call filled its link.
	if m.inDoubt() || elapsed > tuning.Standstill/2 || m.certifying || m.publishing {
		m.excuse(elapsed)
		return
	}
	m.measure()
	for _, r := range m.relays {
		m.judgeRelay(r)
	}
	rescues := tuning.Rescues
	for _, l := range m.active {
		if l.rescued = l.rescued && l.troubled(); l.rescued {
			rescues--
		}
	}
	for _, l := range m.active {
		if stuck := m.judgeLot(l, l.rescued || rescues > 0); stuck && !l.rescued {
			l.rescued = true
			rescues--
		}
		m.touch(l)
	}
}

// troubled reports whether l still has a stuck holder, or rows to be put for a mute one.
func (l *lot) troubled() bool {
	return slices.ContainsFunc(l.copies, func(h *holding) bool { return h.debt.stuck || h.mute() && l.lacking != delivery.RowSet{} })
}

// measure finds what is usual among the holders.
func (m *Machine) measure() {
	for _, r := range m.relays {
		r.left = r.debt.left(m.now)
	}
	for _, l := range m.active {
		for _, h := range l.copies {
			h.relay.left = max(h.relay.left, h.debt.left(m.now))
		}
	}
	var lefts, paces, trips, answers, rows []time.Duration
	owed := 0
	for _, r := range m.relays {
		if len(r.copies) > 0 && r.downAt.IsZero() {
			peer := m.sched.Peer(r.ID)
			lefts, paces = append(lefts, max(r.left, r.pace)), append(paces, r.pace)
			answers = append(answers, max(r.answerTime, r.debt.left(m.now)))
			trips, owed = append(trips, peer.RoundTrip), owed+peer.Owed
			rows = append(rows, timeFor(m.g.SealedBytes(), r.uplink()))
		}
	}
	usualRow := most(rows)
	for _, r := range m.relays {
		r.thin = timeFor(m.g.SealedBytes(), r.uplink()) > usualRow
	}
	m.usual, m.usualPace, m.usualAnswer = most(lefts), most(paces), most(answers)
	m.roundTrip, m.backlog = most(trips), 0
	if left := m.sched.Totals().Left + m.unencodedBytes(); left > 0 {
		m.backlog = min(time.Duration(float64(m.timeLeft())*float64(owed)/float64(left)), tuning.Standstill)
	}
}

// most returns the value that two in three don't pass.
func most(values []time.Duration) time.Duration {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[(len(values)-1)*2/3]
}

// fresh returns the least that a new holder would take for l: its reservation, its
// handshake with the others, the wait that is usual now, and the rows at the best uplink
// that has them, or in a jam as slowly as others get theirs.
func (m *Machine) fresh(l *lot) time.Duration {
	uplink := tuning.FastFlow
	for _, h := range l.copies {
		if h.present() && 2*h.has().Len() >= l.sent.Len() {
			uplink = max(uplink, h.relay.uplink())
		}
	}
	row := max(timeFor(m.g.SealedBytes(), uplink), m.usualPace-m.contact())
	return m.contact() + m.usual + time.Duration(l.sent.Len())*row
}

// contact returns how long it takes until a new holder has reached the others.
func (m *Machine) contact() time.Duration {
	return m.backlog + 3*m.roundTrip + tuning.Slack
}

// prompt returns how long an answer may take, with a packet lost.
func (m *Machine) prompt() time.Duration { return 2 * (m.contact() + m.usualAnswer) }

func timeFor(bytes int, rate float64) time.Duration {
	return time.Duration(float64(bytes) / rate * float64(time.Second))
}

// overdue reports whether d has had the time of a fresh attempt, and one would end sooner.
func (m *Machine) overdue(d *debt, fresh time.Duration) bool {
	return d.owed > 0 && m.now.Sub(d.since) > fresh && m.sched.Late(m.now.Add(d.left(m.now)), max(fresh-m.timeLeft(), 0))
}

// idle reports whether nothing has happened since then for longer than can be borne.
func (m *Machine) idle(since time.Time) bool {
	return m.now.Sub(since) > tuning.Standstill+min(4*(m.roundTrip+m.usualPace), tuning.Stall)
}

func (m *Machine) judgeRelay(r *relay) {
	if len(r.copies) == 0 {
		r.behind = false
		return
	}
	fresh := m.fresh(r.copies[len(r.copies)-1].lot)
	r.behind = r.left > fresh
	// One that only restarts is worth a wait, if the lots can spare it.
	if !r.downAt.IsZero() && !r.gone && m.linkWorked(r.downAt) && (m.idle(r.downAt) || m.sched.Late(m.now.Add(tuning.Standstill+fresh), 0)) {
		r.gone = true
		for _, h := range r.copies {
			m.placer.Drop(h.lot.name.Index, r.ID)
			m.regroup(h.lot)
		}
	}
	// It may have lost a frame, and on a new connection all is said again.
	// It may also be slow, so each new one gets twice as long.
	if !r.downAt.IsZero() || !slices.ContainsFunc(r.copies, func(h *holding) bool { return !h.working() }) {
		r.redials, r.workedAt = 0, m.now
	} else if m.now.Sub(r.workedAt) > tuning.Standstill<<r.redials {
		r.redials, r.took = r.redials+1, false
		m.sched.Redial(r.ID)
	}
	late := r.debt.owed > 0 && m.sched.Late(m.now.Add(r.debt.left(m.now)), m.prompt()/2)
	stuck := r.debt.owed > 0 && m.idle(r.debt.paidAt)
	if late && !r.debt.late || stuck && !r.debt.stuck {
		r.debt.late, r.debt.stuck = true, stuck
		m.blame(r, len(r.copies), errors.New("it does not answer the roll call"))
		m.touchLotsOf(r)
	}
}

// awaitsSender reports whether h may only be waiting for the sender's link. On a slow one a
// piece can take longer than a standstill, and so can the reservations of all holders together.
func (m *Machine) awaitsSender(h *holding) bool {
	if h.state == reserved {
		return !m.idle(h.debt.paidAt.Add(min(m.usual, tuning.Stall)))
	}
	return h.rows != h.lot.all && h.lot.out().Without(h.rows).Len() == 0 && !m.idle(m.keptAt)
}

// judgeLot marks l's late holders, and reports whether it needs a rescue.
func (m *Machine) judgeLot(l *lot, mayRescue bool) (stuck bool) {
	fresh, noSpare := m.fresh(l), l.count((*holding).working) < l.wanted
	l.slow = l.busy != delivery.RowSet{} && m.sched.Late(m.sched.EndOf(l.name), fresh)
	for _, h := range l.copies {
		d := &h.debt
		if d.owed > 0 && mayRescue && !m.awaitsSender(h) && m.idle(d.paidAt) && (m.idle(h.relay.gainedAt) || h.mute()) && !d.stuck {
			d.late, d.stuck, stuck = true, true, true
		}
		d.late = d.late || m.overdue(d, fresh)
		h.wasLate = h.wasLate || d.late
	}
	likely, surely := m.withheld(l, fresh, noSpare)
	if surely = surely.Union(m.hoarded(l)); surely != (delivery.RowSet{}) || m.mayResend(l, likely) {
		m.mute(l, likely, surely)
	}
	return stuck || mayRescue && l.busy != delivery.RowSet{} && m.idle(m.keptAt)
}

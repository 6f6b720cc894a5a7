package upload

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/placement"
	"baton/internal/engine/frame"
	"baton/internal/engine/sched"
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
	resentBytes               int64 // put again because a holder was only slow
}

func (r *relay) uplink() float64 { return float64(placement.Uplink(&r.Relay)) }

// charge works out what l's holders owe.
func (m *Machine) charge(l *lot) {
	out := l.out()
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

// judge finds the holders that are gone, late or stuck.
func (m *Machine) judge() {
	elapsed := m.now.Sub(m.reviewedAt)
	m.reviewedAt = m.now
	if totals := m.sched.Totals(); totals.Kept > m.mostKept || totals.Left == 0 || m.keptAt.IsZero() {
		m.keptAt = m.now
	}
	if m.inDoubt() || elapsed > tuning.Standstill/2 { // or the sender slept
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
	} else if !m.outage.IsZero() && !m.rosterAt.After(m.outage) {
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
	return m.heard.After(since) || !m.outage.IsZero() && m.rosterAt.After(m.outage)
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
	var lefts, paces, trips, answers []time.Duration
	owed := 0
	for _, r := range m.relays {
		if len(r.copies) > 0 && r.downAt.IsZero() {
			peer := m.sched.Peer(r.ID)
			lefts, paces = append(lefts, max(r.left, r.pace)), append(paces, r.pace)
			answers = append(answers, max(r.answerTime, r.debt.left(m.now)))
			trips, owed = append(trips, peer.RoundTrip), owed+peer.Owed
		}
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
	uplink := 1.0
	for _, h := range l.copies {
		uplink = max(uplink, h.relay.uplink())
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
	return m.now.Sub(since) > tuning.Standstill+4*(m.roundTrip+m.usualPace)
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
	late := r.debt.owed > 0 && m.sched.Late(m.now.Add(r.debt.left(m.now)), m.prompt())
	stuck := r.debt.owed > 0 && m.idle(r.debt.paidAt)
	if late && !r.debt.late || stuck && !r.debt.stuck {
		r.debt.late, r.debt.stuck = true, stuck
		m.blame(r, len(r.copies), errors.New("it does not answer the roll call"))
		m.touchLotsOf(r)
	}
}

// judgeLot marks l's late holders, and reports whether it needs a rescue.
func (m *Machine) judgeLot(l *lot, mayRescue bool) (stuck bool) {
	fresh, noSpare := m.fresh(l), l.count((*holding).working) < l.wanted
	l.slow = l.busy != delivery.RowSet{} && (l.slow || m.sched.Late(m.sched.EndOf(l.name), fresh))
	for _, h := range l.copies {
		d := &h.debt
		if d.owed > 0 && mayRescue && m.idle(d.paidAt) && (m.idle(h.relay.gainedAt) || h.mute()) && !d.stuck {
			d.late, d.stuck, stuck = true, true, true
		}
		d.late = d.late || m.overdue(d, fresh)
		h.wasLate = h.wasLate || d.late
	}
	likely, surely := m.withheld(l, fresh, noSpare)
	if surely = surely.Union(m.hoarded(l)); surely != (delivery.RowSet{}) || m.mayResend(likely) {
		m.mute(l, likely, surely)
	}
	return stuck || mayRescue && l.busy != delivery.RowSet{} && m.idle(m.keptAt)
}

// withheld returns the rows that their holders seem to keep from the others, since
// two wait for them in vain. That is likely if both are late, or one is and a single
// holder has them. It is sure if one is stuck, and for a stuck one with no spare it takes no second.
func (m *Machine) withheld(l *lot, fresh time.Duration, noSpare bool) (likely, surely delivery.RowSet) {
	var held, waiting, late overlap
	out := l.out()
	for _, h := range l.copies {
		if h.present() {
			held.add(h.has())
		}
		lacks, d := out.Without(h.rows), &h.debt
		if d.owed == 0 || !h.relay.downAt.IsZero() {
			continue
		}
		if d.stuck || m.now.Sub(d.paidAt) > fresh/2 {
			waiting.add(lacks)
		} else if m.now.Sub(d.rowAt) > fresh {
			waiting.add(lacks.Intersect(delivery.FirstRows(d.row + 1)))
		}
		if d.late {
			late.add(lacks)
		}
		if d.stuck {
			surely = surely.Union(lacks)
		}
	}
	if !noSpare {
		surely = surely.Intersect(waiting.twice)
	}
	return late.once.Without(held.twice).Union(late.twice).Intersect(waiting.twice), surely
}

// suspect has r given no pieces to pass on for a while. If it surely hoards, the
// other holders are told not to wait for it.
func (m *Machine) suspect(r *relay, surely bool) {
	if r.suspected = m.now; surely {
		m.setHoards(r, true)
	}
}

func (m *Machine) setHoards(r *relay, hoards bool) {
	if r.hoards != hoards {
		r.hoards = hoards
		for _, h := range r.copies {
			m.regroup(h.lot)
		}
	}
}

// hoarded returns the rows that a holder has waited for, and that only relays have
// which are known to hoard. It takes no second standstill to find that out.
func (m *Machine) hoarded(l *lot) (rows delivery.RowSet) {
	out := l.out()
	for _, h := range l.copies {
		if h.debt.owed > 0 && m.now.Sub(h.debt.paidAt) > m.prompt()+2*m.usualPace {
			rows = rows.Union(out.Without(h.has()))
		}
	}
	for _, h := range l.copies {
		if h.present() && !h.relay.hoards {
			rows = rows.Without(h.has().Without(h.withheld))
		}
	}
	return rows
}

// An overlap has the rows that are in one or more of some sets, and in two or more.
type overlap struct{ once, twice delivery.RowSet }

func (o *overlap) add(rows delivery.RowSet) {
	o.once, o.twice = o.once.Union(rows), o.twice.Union(o.once.Intersect(rows))
}

// mayResend reports whether there are rows, and a budget to put them again.
func (m *Machine) mayResend(rows delivery.RowSet) bool {
	bytes := int64(rows.Len() * m.g.SealedBytes())
	if bytes == 0 || float64(m.resentBytes) > tuning.ResendShare*float64(m.g.UploadBytes()) {
		return false
	}
	m.resentBytes += bytes
	return true
}

// mute stops counting on holders to pass on the rows that they likely withhold, or any
// if they surely do, so that the sender puts those again.
func (m *Machine) mute(l *lot, likely, surely delivery.RowSet) {
	for _, h := range l.copies {
		rows := h.has().Intersect(likely)
		if h.has().Intersect(surely) != (delivery.RowSet{}) {
			rows = l.all
		}
		if rows.Without(h.withheld) != (delivery.RowSet{}) {
			h.withheld, h.taken = h.withheld.Union(rows), h.taken.Without(rows)
			m.suspect(h.relay, h.has().Intersect(surely) != delivery.RowSet{})
			m.out.Add(Note{Relay: h.relay.ID, Lots: 1, Why: errors.New("others get no rows from it")})
		}
		if surely != (delivery.RowSet{}) {
			h.debt, h.wasLate = debt{}, false
		}
	}
}

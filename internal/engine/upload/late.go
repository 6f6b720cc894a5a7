package upload

import (
	"errors"
	"slices"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/placement"
	"baton/internal/engine/sched"
	"baton/internal/engine/tuning"
)

// ErrWithholds is the reason in a [Note] on a holder whose rows are put again.
var ErrWithholds = errors.New("others get no rows from it")

// judging is what the upload knows of its holders as a whole.
type judging struct {
	reviewedAt time.Time
	advancedAt time.Time // when anything last came further
	waits      waits
	// usual is how long nearly all holders have lately taken over one thing, and usualAnswer how
	// long a third take over a receipt, which two slow holders in three can't raise.
	usual, usualAnswer, roundTrip time.Duration
	// While no relay is heard, the sender's own link may be down. None is taken to
	// be gone until doubtUntil, which stays ahead until some peer has answered.
	heard, outage, doubtUntil time.Time
}

func (r *relay) uplink() float64 { return float64(placement.Uplink(&r.Relay)) }

// judge finds the holders that are gone, late or stuck.
func (m *Machine) judge() {
	elapsed := m.now.Sub(m.reviewedAt)
	m.reviewedAt = m.now
	// Nobody is judged for a time in which the sender slept, or in which its roll call filled its link.
	if m.inDoubt() || elapsed > tuning.Standstill/2 || m.certifying || m.publishing {
		m.advancedAt = m.now
		m.postpone(m.relays, elapsed)
		return
	}
	m.postpone(m.line, elapsed) // nor one that can't be heard
	m.measure()
	for _, r := range m.relays {
		m.judgeRelay(r)
	}
	for _, l := range m.active {
		m.judgeLot(l)
		m.touch(l)
	}
}

// postpone takes some time out of the ages of these relays' debts.
func (m *Machine) postpone(relays []*relay, by time.Duration) {
	for _, r := range relays {
		r.debt.postpone(by, m.now)
		for _, h := range r.copies {
			h.debt.postpone(by, m.now)
		}
	}
}

// measure finds what is usual among the holders.
func (m *Machine) measure() {
	var answers, trips []time.Duration
	for _, r := range m.relays {
		if r.warm && len(r.copies) > 0 && r.downAt.IsZero() {
			trips = append(trips, m.sched.Peer(r.ID).RoundTrip)
			answers = append(answers, min(max(r.answerTime, r.debt.age(m.now)), tuning.Standstill))
		}
	}
	m.usual, m.usualAnswer, m.roundTrip = m.waits.usual(), quantile(answers, 1, 3), most(trips)
}

// contact returns how long it takes until a new holder has reached the others, behind the sender's own queue.
func (m *Machine) contact() time.Duration {
	backlog := m.sched.Totals().Backlog
	if m.rolling && m.config.Limit > 0 { // which holds for the receipts that come in, too
		backlog += timeFor(len(m.relays)*tuning.ReceiptBytes, m.config.Limit)
	}
	return min(backlog, tuning.Standstill) + 3*m.roundTrip + tuning.Slack
}

// longQueue returns the part of a wait that only queues explain. Where there are
// any, some sound holders wait many times as long as most.
func (m *Machine) longQueue() time.Duration {
	return min(tuning.QueueTail*max(m.usual-tuning.QuietWait, 0), tuning.LongestQueue)
}

// stalled reports whether the whole upload has paused. While much is owed, queues yield something
// all the time, so they are then not the cause, or little is left to put again.
func (m *Machine) stalled() bool {
	return m.now.Sub(m.advancedAt) > m.contact()+sched.Bearable(m.roundTrip)
}

// queued returns what queues excuse just now.
func (m *Machine) queued() time.Duration {
	if m.stalled() {
		return 0
	}
	return m.longQueue()
}

// bearable returns how long a wait may be that a busy machine or the usual queue explains.
func (m *Machine) bearable() time.Duration {
	return m.contact() + min(sched.Bearable(m.roundTrip)+m.usual, tuning.Standstill)
}

// idle reports whether nothing has happened since then for longer than can be borne.
func (m *Machine) idle(since time.Time) bool {
	return m.now.Sub(since) > tuning.Standstill+4*m.roundTrip+m.queued()
}

// fresh returns how long a new holder may take for l: one wait, and then the rows at the
// best uplink that has them, or in a jam as slowly as others get theirs.
func (m *Machine) fresh(l *lot) time.Duration {
	uplink := tuning.FastFlow
	for _, h := range l.copies {
		if h.present() && 2*h.has().Len() >= l.sent.Len() {
			uplink = max(uplink, h.relay.uplink())
		}
	}
	row := max(timeFor(m.g.SealedBytes(), uplink), min(m.usual, m.queued()))
	return m.contact() + m.usual + m.queued() + time.Duration(l.sent.Len())*row
}

func timeFor(bytes int, rate float64) time.Duration {
	return time.Duration(float64(bytes) / rate * float64(time.Second))
}

// overdue reports whether d has had the time of a remedy, and that would end the upload sooner.
func (m *Machine) overdue(d *debt, remedy time.Duration) bool {
	return d.owed > 0 && m.now.Sub(d.began) > remedy && m.sched.Late(m.now.Add(d.left(m.now)), max(remedy-m.timeLeft(), 0))
}

func (m *Machine) judgeRelay(r *relay) {
	if len(r.copies) == 0 {
		return
	}
	fresh := m.fresh(r.copies[len(r.copies)-1].lot)
	m.judgeSilence(r, fresh)
	// It may have lost a frame, and on a new connection all is said again.
	// It may also be slow, so each new one gets twice as long.
	if !r.downAt.IsZero() || !slices.ContainsFunc(r.copies, func(h *holding) bool { return !h.working() }) {
		r.redials, r.workedAt = 0, m.now
	} else if m.now.Sub(r.workedAt) > tuning.Standstill<<r.redials {
		r.redials++
		m.sched.Redial(r.ID)
	}
	// It has the bytes, so its receipt is worth as long a wait as another copy would take.
	// While others' proofs keep coming, it may be behind them on the sender's own link.
	fresh += 2 * m.usualAnswer
	late, stuck := m.overdue(&r.debt, fresh+m.longQueue()) && m.now.Sub(m.provedAt) > m.contact(), r.debt.age(m.now) > fresh && m.idle(r.debt.since)
	if late && !r.debt.late || stuck && !r.debt.stuck {
		r.debt.late, r.debt.stuck = true, stuck
		m.blame(r, len(r.copies), errors.New("it does not answer the roll call"))
		m.touchLotsOf(r)
	}
}

// awaitsSender reports whether h may only be waiting for the sender's link. On a slow one a
// piece can take longer than a standstill.
func (m *Machine) awaitsSender(h *holding) bool {
	return (h.debt.oldest == owesRoom || h.hungry().Len() > 0) && !m.idle(m.advancedAt)
}

// judgeLot helps l's holders that owe too long.
//
// A row that does not spread may be the fault of who has it or of who lacks it. If others have
// got it, the one that lacks it is to blame, and gets a spare. Otherwise the sender feeds it
// that row, which also shows whether it can take any.
func (m *Machine) judgeLot(l *lot) {
	fresh := m.fresh(l)
	l.slow = l.busy != delivery.RowSet{} && (m.idle(m.advancedAt) || m.sched.Late(m.sched.EndOf(l.name), fresh))
	noSpare := l.count((*holding).working) < l.wanted
	for _, h := range l.copies {
		d := &h.debt
		if d.owed == 0 || !h.relay.downAt.IsZero() || h.relay.inLine {
			continue
		}
		stuck, blamed := m.idle(d.since) && !m.awaitsSender(h), m.toBlame(h)
		if blamed {
			if stuck && !d.stuck {
				m.rest(h.relay, 1, errors.New("it gains nothing"))
			}
			d.late, d.stuck = d.late || stuck || m.overdue(d, fresh) && (h.hungry().Len() == 0 || d.age(m.now) > m.bearable()), d.stuck || stuck
			h.wasLate = h.wasLate || d.late
		}
		// A link that has nothing else to do feeds it before a spare is due.
		if h.awaitsOthers() && !h.spared() && (!blamed || noSpare || m.timeLeft() == 0 && !d.late) {
			m.feedIfDue(h, stuck)
		}
	}
}

// feedIfDue feeds h if it is stuck or late. That has a budget, unless no queue explains the wait
// and it is a standstill or the link is idle.
func (m *Machine) feedIfDue(h *holding, stuck bool) {
	d, wait, rows := &h.debt, m.contact()+m.usual, h.lot.out().Without(h.has())
	waited, idle := d.age(m.now), m.timeLeft() == 0
	if idle && d.owed > d.paid { // such as a new holder, whose rows may come steadily but slowly
		waited = m.now.Sub(d.began)
	}
	failed, late := waited > m.bearable(), waited > wait && m.overdue(d, wait+m.linkTime(rows.Len()))
	if m.stalled() && waited > m.contact()+sched.Bearable(m.roundTrip) {
		failed, late = true, m.overdue(d, m.contact()+m.linkTime(rows.Len()))
	}
	free := m.queued() == 0 && (stuck || failed && idle)
	if (stuck || late) && (free || m.sched.MayRepeat(rows.Len()*m.g.SealedBytes(), failed)) {
		m.feed(h, rows)
	}
}

// awaitsOthers reports whether the oldest thing that h owes is a row that is to come from another
// holder, while it is not being fed.
func (h *holding) awaitsOthers() bool {
	return h.debt.oldest >= 0 && !h.has().Union(h.fed).Has(h.debt.oldest) && h.hungry().Len() == 0
}

// toBlame reports whether no other holder explains h's oldest debt. A row that a late one
// lacks too is kept from both, and in a queue others may just have been ahead of it.
func (m *Machine) toBlame(h *holding) bool {
	row := h.debt.oldest
	lacksToo := func(other *holding) bool {
		return other != h && other.present() && other.debt.late && !other.has().Has(row)
	}
	return !h.awaitsOthers() || m.longQueue() == 0 && h.lot.passed().Has(row) && !slices.ContainsFunc(h.lot.copies, lacksToo)
}

// feed has the sender put rows to h that others have. One that alone had the first gets no new
// rows to pass on for a while, and those that wait for it get time to have it from h.
func (m *Machine) feed(h *holding, rows delivery.RowSet) {
	l, row := h.lot, h.debt.oldest
	has := func(other *holding) bool { return other.present() && other.has().Has(row) }
	for _, other := range l.copies {
		if !has(other) && other.hungry().Len() == 0 {
			other.debt.postpone(other.debt.age(m.now), m.now)
		} else if has(other) && l.count(has) == 1 {
			other.relay.suspected = m.now
			m.out.Add(Note{Relay: other.relay.ID, Lots: 1, Why: ErrWithholds})
		}
	}
	h.fed = h.fed.Union(rows)
}

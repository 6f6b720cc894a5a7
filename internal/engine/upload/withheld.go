package upload

import (
	"errors"
	"slices"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/engine/sched"
	"baton/internal/engine/tuning"
)

// ErrWithholds is the reason in a [Note] on a holder whose rows are put again.
var ErrWithholds = errors.New("others get no rows from it")

// A sighting says which rows were out from some time on.
type sighting struct {
	rows delivery.RowSet
	at   time.Time
}

func (l *lot) sight(out delivery.RowSet, now time.Time) {
	if n := len(l.seen); l.done() {
		l.seen = nil
	} else if n == 0 || l.seen[n-1].rows != out {
		l.seen = append(l.seen, sighting{out, now})
	}
}

// outSince returns the rows that have been out from a time until now. Nobody can have waited longer for the others.
func (l *lot) outSince(at time.Time) delivery.RowSet {
	rows := l.out()
	for _, s := range slices.Backward(l.seen) {
		if rows = rows.Intersect(s.rows); !s.at.After(at) {
			return rows
		}
	}
	return delivery.RowSet{}
}

// withheld returns the rows that their holders seem to keep from the others, since
// two wait for them in vain. If no holder has passed them on, that is likely if both are late, or one
// is and a single holder has them, and sure if one is stuck. If some have, it is likely only once three
// have waited long, since two may be crawling. It is also sure if two are stuck, or one that has no spare.
func (m *Machine) withheld(l *lot, fresh time.Duration, noSpare bool) (likely, surely delivery.RowSet) {
	var held, passed, waiting, failed, late, stuck overlap
	out, linked := l.outSince(m.now.Add(-min(fresh/2, tuning.Patience))), l.count(func(h *holding) bool { return h.present() && h.state > reserved && !h.alone }) > 1
	for _, h := range l.copies {
		if h.present() {
			held.add(h.has())
			passed.add(h.has().Without(h.withheld))
		}
		lacks, d := out.Without(h.rows), &h.debt
		if !d.stuck { // what it has acknowledged waits for its disk
			lacks = lacks.Without(h.taken)
		}
		if h.relay.took && !h.relay.showed { // it would lack them whatever the others did
			lacks = lacks.Intersect(h.taken)
		}
		// One that has not answered yet, or that reaches none of those who reach each other, shows nothing about them.
		apart := h.state == reserved || h.alone && linked
		if d.owed == 0 || !h.relay.downAt.IsZero() || apart && !d.stuck {
			continue
		}
		if d.stuck || m.now.Sub(d.paidAt) > fresh/2 {
			waiting.add(lacks)
		} else if m.now.Sub(d.rowAt) > fresh {
			waiting.add(lacks.Intersect(delivery.FirstRows(d.row + 1)))
		}
		if m.waitedLong(h) {
			failed.add(lacks)
		}
		if d.late {
			late.add(lacks)
		}
		if d.stuck {
			stuck.add(lacks)
		}
	}
	if surely = stuck.once; !noSpare {
		surely = surely.Without(passed.twice).Union(stuck.twice).Intersect(waiting.twice)
	}
	return late.once.Without(held.twice).Union(late.twice).Without(passed.twice.Without(failed.thrice)).Intersect(waiting.twice), surely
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

// An overlap has the rows that are in at least one, two and three of some sets.
type overlap struct{ once, twice, thrice delivery.RowSet }

func (o *overlap) add(rows delivery.RowSet) {
	o.once, o.twice, o.thrice = o.once.Union(rows), o.twice.Union(o.once.Intersect(rows)), o.thrice.Union(o.twice.Intersect(rows))
}

// mayResend reports whether there are rows of l, and a budget to put them again. It is
// a guess until two holders have waited long.
func (m *Machine) mayResend(l *lot, rows delivery.RowSet) bool {
	bytes := rows.Len() * m.g.SealedBytes()
	return bytes > 0 && m.sched.MayRepeat(bytes, l.count(m.waitedLong) > 1)
}

// waitedLong reports whether h has waited for one row longer than a busy machine explains.
func (m *Machine) waitedLong(h *holding) bool {
	return h.debt.owed > 0 && m.now.Sub(h.debt.rowAt) > sched.Bearable(m.sched.Peer(h.relay.ID).RoundTrip)+m.contact()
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
			m.out.Add(Note{Relay: h.relay.ID, Lots: 1, Why: ErrWithholds})
		}
		if surely != (delivery.RowSet{}) {
			h.debt, h.wasLate = debt{}, false
		}
	}
}

package upload

import (
	"slices"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/engine/tuning"
)

// What a holder may owe beside rows, which go by their numbers.
const (
	owesAnswer = -1 - iota // to its reservation, or to the roll call
	owesRoom               // for pieces that the sender has for it
	owesSignature
)

// A debt is what a holder owes. It has one clock: the age of the oldest thing in it.
type debt struct {
	oldest int
	since  time.Time       // that has been the oldest
	rows   delivery.RowSet // that were owed by then

	owed, paid int
	began      time.Time // when the holder last owed nothing

	// late says that a spare would help, until all is paid, and stuck that
	// nothing comes of the holder at all, until the oldest thing is.
	late, stuck bool
}

// set notes that so many things are owed.
func (d *debt) set(owed, oldest int, rows delivery.RowSet, now time.Time) {
	if owed == 0 || d.owed == 0 {
		*d = debt{oldest: oldest, since: now, rows: rows, began: now}
	} else if oldest != d.oldest {
		d.oldest, d.since, d.rows, d.stuck = oldest, now, rows, false
	}
	d.owed = owed
}

func (d *debt) age(now time.Time) time.Duration {
	if d.owed == 0 {
		return 0
	}
	return now.Sub(d.since)
}

// left predicts how long the rest will take, from how it has gone so far.
func (d *debt) left(now time.Time) time.Duration {
	return max(now.Sub(d.began)/time.Duration(d.paid+1)*time.Duration(d.owed), d.age(now))
}

// postpone takes a time in which the sender could not hear out of the debt's age.
func (d *debt) postpone(by time.Duration, now time.Time) {
	for _, at := range []*time.Time{&d.began, &d.since} {
		*at = at.Add(min(by, now.Sub(*at)))
	}
}

// charge works out what l's holders owe.
func (m *Machine) charge(l *lot) {
	out := l.out()
	for _, h := range l.copies {
		rows := out.Union(h.has()).Without(h.rows)
		owed, oldest := max(rows.Len(), 1), 0
		switch row, lacks := first(rows); {
		case h.state >= whole || !h.present():
			owed = 0
		case h.state == reserved && !h.answered:
			oldest = owesAnswer
		case lacks:
			oldest = row
		case h.rows == l.all && l.stripe.roots != nil && m.confirmed:
			oldest = owesSignature
		case l.slow && l.busy.Intersect(h.offered) != (delivery.RowSet{}):
			oldest = owesRoom
		default:
			owed = 0
		}
		wasLate := h.debt.late
		if h.debt.set(owed, oldest, rows, m.now); wasLate && owed == 0 {
			m.touch(l)
		}
	}
}

// A wait is the longest that a relay has lately taken over the oldest thing that it owed. A relay
// that never pays has none, so the waits tell a jam from a few holders that have failed.
type wait struct {
	took   time.Duration
	until  time.Time // when a shorter one may replace it
	lapses time.Time // if no other ends by then; zero if there has been none
}

// note takes a wait that has just ended. It stands for some time, and then for as long as it took.
func (w *wait) note(took time.Duration, now time.Time, stands time.Duration) {
	if took = min(took, tuning.LongestQueue); took >= w.took || now.After(w.until) {
		w.took, w.until = took, now.Add(stands+took)
	}
	w.lapses = now.Add(stands + w.took)
}

// at returns the wait, or zero once it has lapsed: in a small send no newer one may come to replace that of a fault which has passed.
func (w *wait) at(now time.Time) time.Duration {
	if now.After(w.lapses) {
		return 0
	}
	return w.took
}

// quantile returns the value that so many in so many don't pass. It sorts them.
func quantile(values []time.Duration, many, in int) time.Duration {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[(len(values)-1)*many/in]
}

// most returns the value that two in three don't pass.
func most(values []time.Duration) time.Duration { return quantile(values, 2, 3) }

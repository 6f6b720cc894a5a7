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
	since  time.Time // that has been the oldest

	owed, paid int
	began      time.Time // when the holder last owed nothing

	// late says that a spare would help, until all is paid, and stuck that
	// nothing comes of the holder at all, until the oldest thing is.
	late, stuck bool
}

// set notes that so many things are owed.
func (d *debt) set(owed, oldest int, now time.Time) {
	if owed == 0 || d.owed == 0 {
		*d = debt{oldest: oldest, since: now, began: now}
	} else if oldest != d.oldest {
		d.oldest, d.since, d.stuck = oldest, now, false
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
		switch row, lacks := rows.First(); {
		case h.state >= whole || !h.present():
			owed = 0
		case h.state == reserved && !h.answered:
			oldest = owesAnswer
		case h.debt.owed > 0 && h.debt.oldest >= 0 && rows.Has(h.debt.oldest): // a lower row may have come out since
			oldest = h.debt.oldest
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
		if h.debt.set(owed, oldest, m.now); wasLate && owed == 0 {
			m.touch(l)
		}
	}
}

// waits has how long holders lately took over the oldest things that they owed. One that never
// pays adds nothing to it, so it tells a jam from a few holders that have failed.
type waits struct {
	last [tuning.Waits]time.Duration
	n    int
}

func (w *waits) add(took time.Duration) {
	w.last[w.n%len(w.last)] = min(took, tuning.LongestQueue)
	w.n++
}

// usual returns the wait that nine in ten did not pass. It sorts its own copy of them.
func (w waits) usual() time.Duration { return quantile(w.last[:min(w.n, len(w.last))], 9, 10) }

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

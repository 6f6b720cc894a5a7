package upload

import (
	"slices"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/engine/tuning"
)

// These values say what a holder may owe apart from rows. A row is named by its number.
const (
	owesAnswer = -1 - iota // an answer to its reservation, or to the roll call
	owesRoom               // room for pieces that the sender has for it
	owesSignature
)

// A debt is what the sender is waiting for from one holder. Its age is that of the oldest item in it.
type debt struct {
	oldest int
	since  time.Time       // since when oldest has been the oldest item
	rows   delivery.RowSet // the rows that were owed at that time

	owed, paid int
	began      time.Time // when the holder last owed nothing

	// late says that a spare holder would help, and stays set until the whole debt is paid. stuck says that the
	// holder makes no progress at all, and stays set until the oldest item is paid.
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

// postpone makes the debt younger, to discount a time in which the sender could not hear from its holders.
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

// A wait is the longest that a relay has lately taken over the oldest item that it owed. A relay that never pays
// has no wait, so the waits tell a jam, in which all holders are slow, from a few holders that have failed.
type wait struct {
	took   time.Duration
	until  time.Time // when a shorter wait may replace it
	lapses time.Time // when it lapses, unless another wait ends first; zero if there has been none
}

// note records a wait that has just ended. The wait stays valid for stands plus its own length.
func (w *wait) note(took time.Duration, now time.Time, stands time.Duration) {
	if took = min(took, tuning.LongestQueue); took >= w.took || now.After(w.until) {
		w.took, w.until = took, now.Add(stands+took)
	}
	w.lapses = now.Add(stands + w.took)
}

// at returns the wait, or zero once it has lapsed. Waits lapse because a small send may never see a newer wait to
// replace one that a temporary fault caused.
func (w *wait) at(now time.Time) time.Duration {
	if now.After(w.lapses) {
		return 0
	}
	return w.took
}

// quantile returns the many/in quantile of values. It sorts them.
func quantile(values []time.Duration, many, in int) time.Duration {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[(len(values)-1)*many/in]
}

// most returns the 2/3 quantile of values.
func most(values []time.Duration) time.Duration { return quantile(values, 2, 3) }

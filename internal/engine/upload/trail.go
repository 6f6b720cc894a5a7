package upload

import (
	"errors"
	"slices"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/engine/sched"
	"baton/internal/engine/tuning"
)

var errTrails = errors.New("it has fallen behind the other holders")

// A stage is how far a row has come among its holders.
type stage int

const (
	entered  stage = iota // some holder has it
	passedOn              // some holder has got it from another
	stages
)

// spreading is when each row of a lot reached each stage.
type spreading struct {
	spread   [stages]delivery.RowSet
	spreadAt [][stages]time.Time // by row; nil while the lot is done
}

// noteSpread brings l's spreading up to date.
func (m *Machine) noteSpread(l *lot) {
	if l.done() {
		l.spreading = spreading{}
		return
	}
	if l.spreadAt == nil {
		l.spreadAt = make([][stages]time.Time, l.all.Len())
	}
	out := l.out()
	for i, rows := range [...]delivery.RowSet{entered: out, passedOn: l.spread[passedOn].Union(l.passed()).Intersect(out)} {
		for row := range rows.Without(l.spread[i]).All() {
			if l.spreadAt[row][i] = m.now; stage(i) == passedOn && m.now.Sub(l.spreadAt[row][entered]) < m.usual {
				l.acquit(row)
			}
		}
		l.spread[i] = rows
	}
}

// acquit forgets the hold-ups of those who were given a row, and have passed it on promptly.
func (l *lot) acquit(row int) {
	for _, h := range l.copies {
		if h.given.Has(row) {
			h.relay.holdUps = 0
		}
	}
}

// oustSlowRelays gives a spare to every lot that a slow relay is filling. It does not wait for the end of the
// upload, since by then the relay would be whole lots behind, and just as slow to answer the roll call. If many
// relays delay rows, the fault is not theirs, and spares would only add to the load.
func (m *Machine) oustSlowRelays() {
	if m.crowded() || len(m.connQueue) > 0 { // what the holders have is not known between their turns
		return
	}
	usual := max(m.usual, m.pending)
	slack := m.contact() + max(sched.Bearable(m.roundTrip), 2*usual) + min(m.jamDelay(), usual)
	for _, l := range m.active {
		for _, h := range l.copies {
			if row, wait := m.holdUp(h); wait > slack && !h.ousted && h.relay.downAt.IsZero() && (m.jamDelay() == 0 || h.farBehind()) {
				h.heldUp.Add(row)
				h.relay.holdUps, h.relay.heldUpAt = m.holdUps(h.relay)+1, m.now
			}
		}
	}
	slow := slices.DeleteFunc(slices.Clone(m.relays), func(r *relay) bool { return m.holdUps(r) == 0 })
	if len(slow) > max(len(m.relays)/tuning.SlowPart, 1) {
		return
	}
	for _, r := range slow {
		if r.holdUps >= tuning.HoldUps && r.heldUpAt.Equal(m.now) {
			m.oust(r)
		}
	}
}

// holdUp returns the first row that waits for h alone and has not been counted, and how long it has
// waited. Either no other holder has got it from h, or h lacks it though another was able to get it.
func (m *Machine) holdUp(h *holding) (row int, wait time.Duration) {
	l := h.lot
	if row, keeps := first(h.unpassed().Intersect(l.spread[entered]).Without(h.heldUp)); keeps {
		for _, other := range l.copies {
			if other != h && other.debt.owed > 0 && other.relay.downAt.IsZero() {
				wait = max(wait, m.lacked(other, row, entered))
			}
		}
		return row, wait
	}
	row, lacks := first(l.spread[passedOn].Intersect(l.served()).Without(h.has()).Without(h.heldUp))
	if !lacks {
		return 0, 0
	}
	// A holder that still gains rows may be catching up, so it also gets the time of a new holder.
	return row, min(m.lacked(h, row, passedOn), max(h.debt.age(m.now), h.debt.left(m.now)-tuning.Standstill-m.copyTime(l)))
}

// farBehind reports whether h lacks several of the rows that others have got, and most of them. Only that
// counts in a jam, where any relay holds a row up now and then, and its lots would be moved for nothing.
// A holder that got its lot late or has restarted begins with no rows, so it only has to gain as many as have been sent since.
func (h *holding) farBehind() bool {
	passed := h.lot.spread[passedOn]
	due := passed.Without(h.missed).Len()
	return due-passed.Intersect(h.has()).Len() >= max(tuning.FarBehind, (due+1)/2)
}

// lacked returns for how long h has lacked a row since that reached a stage.
func (m *Machine) lacked(h *holding, row int, reached stage) time.Duration {
	return min(m.now.Sub(h.lot.spreadAt[row][reached]), m.now.Sub(h.debt.began))
}

func (m *Machine) oust(r *relay) {
	copies := r.unsigned()
	for _, h := range copies {
		h.ousted, h.wasLate = true, true
		m.touch(h.lot)
	}
	if len(copies) > 0 {
		m.strike(r)
		m.blame(r, len(copies), errTrails)
	}
}

// A record is what a relay has held up in this upload.
type record struct {
	holdUps      int // rows, since it last passed one on promptly
	heldUpAt     time.Time
	strikes      int
	avoidedUntil int // until this many stripes have been opened
}

// holdUps returns how many rows r has lately held up.
func (m *Machine) holdUps(r *relay) int {
	if m.now.Sub(r.heldUpAt) > tuning.LongestQueue {
		return 0
	}
	return r.holdUps
}

// strike makes r the last choice for new lots: in the open stripes, and in one more for each of its strikes.
func (m *Machine) strike(r *relay) {
	r.strikes++
	r.avoidedUntil = m.opened + 1 + r.strikes
}

// avoids is the placer's [placement.Config.Doubt].
func (m *Machine) avoids(id identity.ID) (excluded, avoided bool) {
	r := m.byID[id]
	return false, r != nil && m.opened < r.avoidedUntil
}

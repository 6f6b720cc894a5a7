package upload

import (
	"errors"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/engine/tuning"
)

var errTrails = errors.New("it has fallen behind the other holders")

// A stage is how far a row has come among its holders.
type stage int

const (
	entered  stage = iota // one has it
	passedOn              // one has got it from another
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
			l.spreadAt[row][i] = m.now
		}
		l.spread[i] = rows
	}
}

// lacked returns for how long h has lacked a row which has reached a stage.
func (m *Machine) lacked(h *holding, reached stage) time.Duration {
	row, lacks := first(h.lot.spread[reached].Without(h.has()))
	if !lacks || h.debt.owed == 0 {
		return 0
	}
	return min(m.now.Sub(h.lot.spreadAt[row][reached]), m.now.Sub(h.debt.began))
}

// slack returns how long h may lack a row. Far from the end that is longer, since h may yet catch up.
func (m *Machine) slack(h *holding) time.Duration {
	return m.patience(h.relay, m.fresh(h.lot)+min(m.timeLeft()/4, tuning.Standstill))
}

// trails reports whether h has long lacked a row that another holder was able to get, and is not about to catch up.
// That does not depend on when the upload ends: by then h would be behind by whole lots.
func (m *Machine) trails(h *holding) bool {
	return min(m.lacked(h, passedOn), h.debt.left(m.now)) > m.slack(h)
}

// A record is how often a relay has held up a lot of this upload.
type record struct {
	strikes      int
	avoidedUntil int // so many stripes have been opened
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

// patience returns r's part of the time that a holder is usually given: half after one strike, and a third after more.
func (m *Machine) patience(r *relay, usual time.Duration) time.Duration {
	if m.jamDelay() > 0 { // in which sound relays get strikes too
		return usual
	}
	return m.contact() + (usual-m.contact())/time.Duration(1+min(r.strikes, 2))
}

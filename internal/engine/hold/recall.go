package hold

import (
	"maps"
	"slices"

	"baton/internal/engine/tuning"
)

// recall has the store look for the rows that f's lot had before the relay restarted. Until they are known, f takes no
// other rows, and its sender is not told of it: a sender puts again whatever all of a lot's holders say they lack.
func (m *Machine) recall(f *fill) {
	f.recalling = true
	m.out.Add(Recall{Lot: f.name(), Until: m.now.Add(tuning.Recall)})
}

func (m *Machine) recalled(e Recalled) {
	f := m.fill(e.Lot)
	if f == nil || !f.recalling {
		return
	}
	f.recalling = false
	for _, row := range slices.Sorted(maps.Keys(e.Rows)) {
		f.gain(write{row: row, signature: e.Rows[row], from: m.Self})
	}
	for _, a := range slices.Clone(f.arrivals) {
		m.resumePut(f, a.row)
	}
	m.wake(f, f.rows, errBusy)
	m.tell(e.Lot, nil, true)
	m.offerRows(f)
	m.commit(f)
}

// isRecalling reports whether l, which may be nil, waits for a [Recall].
func (l *lot) isRecalling() bool { return l != nil && l.fill != nil && l.fill.recalling }

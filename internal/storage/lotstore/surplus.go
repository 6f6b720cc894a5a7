package lotstore

import "time"

// SetAside takes a signed lot off the relay's custody record, and reports whether it was on it. The lot is still
// served. The change is not stored, so after a restart the lot is on the record again.
func (l *Lot) SetAside() bool { return l.turnAside(true) }

// TakeBack undoes [Lot.SetAside].
func (l *Lot) TakeBack() { l.turnAside(false) }

func (l *Lot) turnAside(aside bool) bool {
	return l.ifHeld(!aside, func() {
		l.parent.store.version++
		l.aside, l.parent.seq, l.parent.changed = aside, l.parent.store.version, time.Now()
	})
}

// DropSurplus deletes a lot, if it has been set aside and nothing has happened to it since.
func (l *Lot) DropSurplus() bool {
	return l.ifHeld(true, func() {
		l.parent.store.ledger.strike(l.listedAs())
		l.drop()
	})
}

// ifHeld calls do with the store's lock if the lot is signed for, and l.aside equals aside.
func (l *Lot) ifHeld(aside bool, do func()) bool {
	s := l.parent.store
	s.mu.Lock()
	applies := l.state == held && l.aside == aside
	if applies {
		do()
	}
	s.mu.Unlock()
	if applies {
		s.Changed(l.parent.ID, l.Index())
	}
	return applies
}

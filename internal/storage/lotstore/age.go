package lotstore

import "time"

// NoteRead records that the scrub has read all of a signed lot and found it sound. began is when that read began.
func (l *Lot) NoteRead(began time.Time) {
	l.parent.store.mu.Lock()
	defer l.parent.store.mu.Unlock()
	if l.state == held {
		l.noteRead(began)
	}
}

// noteRead records when the lot was last read in full, which also puts it on the ledger. The caller holds the
// store's lock.
func (l *Lot) noteRead(at time.Time) {
	l.checked = at
	l.parent.store.ledger.note(l.listedAs(), at)
}

// A ReadAge says how long ago a delivery's least recently checked lot was checked in full: when it was stored or
// repaired, or by the scrub.
type ReadAge struct {
	// Age is known unless some lot has not been read since an earlier release stored it, or the clock was put back.
	Age   time.Duration
	Known bool
	// Running leaves out the time before the store was opened, and is measured by a clock that can't be set.
	Running time.Duration
}

// ReadAge returns the [ReadAge] of the delivery's signed lots.
func (h *DeliveryLots) ReadAge() ReadAge {
	s := h.store
	s.mu.Lock()
	defer s.mu.Unlock()
	oldest, now := ReadAge{Known: true}, time.Now()
	for _, lot := range h.lots {
		if lot.state != held {
			continue
		}
		age := now.Round(0).Sub(lot.checked) // by the wall clock, which goes on while the machine sleeps
		oldest.Age, oldest.Known = max(oldest.Age, age), oldest.Known && !lot.checked.IsZero() && age >= 0
		oldest.Running = max(oldest.Running, min(now.Sub(lot.checked), now.Sub(s.opened)))
	}
	return oldest
}

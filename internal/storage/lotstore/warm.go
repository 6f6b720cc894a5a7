package lotstore

import (
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/geometry"
)

// maxWarmBytes bounds the warm lots of one delivery. A longer upload would push
// its own first lots out of a volunteer's cache before anybody asked for them.
const maxWarmBytes = 1 << 30

// busyTime is how long a disk counts as being read after its last row.
const busyTime = 10 * time.Second

// KeepWarm makes a lot warm, if none of it is written yet. A warm lot is written and read through the page cache,
// so that a recipient who comes soon needs no disk read.
func (l *Lot) KeepWarm() {
	l.file.RLock()
	defer l.file.RUnlock()
	l.parent.store.mu.Lock()
	defer l.parent.store.mu.Unlock()
	if l.kind == "" && !l.warm && l.parent.warmBytes+l.name.bytes <= maxWarmBytes {
		l.warm = true
		l.parent.warmBytes += l.name.bytes
	}
}

// flushBand starts the writeback of a warm lot's band once all rows of the band are written. A spinning disk then
// seeks once for each band, and the final sync, which reports every failure, has little left to do.
func (l *Lot) flushBand(f *fill, row int) {
	first := row / geometry.BandRows * geometry.BandRows
	end := min(first+geometry.BandRows, f.rows)
	l.file.RLock()
	defer l.file.RUnlock()
	l.parent.store.mu.Lock()
	lacking := delivery.FirstRows(end).Without(delivery.FirstRows(first)).Without(f.have)
	l.parent.store.mu.Unlock()
	if g := l.Admitted().Geometry; l.warm && l.writer != nil && lacking.Len() == 0 {
		l.writer.StartWriteback(l.slot(g, first), int64(end-first)*slotBytes(g))
	}
}

// writeMode chooses how a new lot is written. A direct write costs less processor time, but costs a spinning disk
// a seek for each piece, and another to read it back. So a lot is warm too while the disk is being read for
// another delivery. The file lock is held, exclusively.
func (l *Lot) writeMode() Mode {
	s := l.parent.store
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ahead.latestFor != l.parent && time.Since(s.ahead.latest) < busyTime {
		l.warm = true
	}
	if l.warm {
		return WriteWarm
	}
	return Write
}

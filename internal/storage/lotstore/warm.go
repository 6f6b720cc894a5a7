package lotstore

import (
	"baton/internal/system/disk"
)

// maxWarmBytes bounds the warm lots of one delivery. A longer upload would push
// its own first lots out of a volunteer's cache before anybody asked for them.
const maxWarmBytes = 1 << 30

// KeepWarm has a lot that is not yet begun written and read through the system's
// cache, so that a recipient who comes soon needs no disk.
func (l *Lot) KeepWarm() {
	l.file.RLock()
	defer l.file.RUnlock()
	l.shelf.store.mu.Lock()
	defer l.shelf.store.mu.Unlock()
	if l.kind == "" && !l.warm && l.shelf.warmBytes+l.name.bytes <= maxWarmBytes {
		l.warm = true
		l.shelf.warmBytes += l.name.bytes
	}
}

// A warmFile leaves little for its sync, which still reports every write that failed.
type warmFile struct{ disk.Async }

func (f warmFile) WriteAt(p []byte, offset int64) (int, error) {
	defer disk.StartWriteback(f.File, offset, len(p))
	return f.File.WriteAt(p, offset)
}

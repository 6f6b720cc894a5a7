package disk

import (
	"errors"
	"sync"
)

// A KeptLock is a [Lock] for work that runs for months. A lock goes with its file, which a cleaner may delete or a
// copy replace. It is safe for concurrent use.
type KeptLock struct {
	path, what string

	mu     sync.Mutex // never held over I/O, so that a disk which hangs does not hold up [KeptLock.Unlock]
	unlock func()     // nil once the work has ended
	named  note
}

// KeepLock is [Lock], for a lock that can be renewed.
func KeepLock(path, what string) (*KeptLock, error) {
	unlock, err := Lock(path, what)
	if err != nil {
		return nil, err
	}
	return &KeptLock{path: path, what: what, unlock: unlock, named: readNote(path)}, nil
}

// Renew takes the lock again unless the file under its name is still locked, and by l. It fails with a
// [*LockedError] if another process has come first. mayTake is asked before anything is written.
func (l *KeptLock) Renew(mayTake func() error) error {
	l.mu.Lock()
	named := l.named
	l.mu.Unlock()
	err := CheckUnlocked(l.path)
	_, busy := errors.AsType[*LockedError](err)
	if busy && readNote(l.path) == named {
		return nil
	} else if !busy && err != nil {
		return err
	} else if err := mayTake(); err != nil {
		return err
	}
	if busy { // only letting go shows whether it is l that holds the lock
		l.swap(func() {}, note{Run: "none"})
	}
	unlock, err := Lock(l.path, l.what)
	if err == nil {
		l.swap(unlock, readNote(l.path))
	}
	return err
}

// Unlock ends the lock for good.
func (l *KeptLock) Unlock() { l.swap(nil, note{}) }

// swap ends the present lock and keeps the next, unless the work has ended.
func (l *KeptLock) swap(next func(), named note) {
	l.mu.Lock()
	if l.unlock != nil {
		l.unlock, next, l.named = next, l.unlock, named
	}
	l.mu.Unlock()
	if next != nil {
		next()
	}
}

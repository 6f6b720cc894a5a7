package watch

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"github.com/gofrs/flock"

	"baton/internal/core/fault"
	"baton/internal/core/printable"
	"baton/internal/system/disk"
)

// lockName is the lock's file in a folder that can't be locked itself.
const lockName = ".baton-watch"

// A Lock keeps other watches off a folder, from whichever home. Each would run its hooks on the same files.
// It is safe for concurrent use.
type Lock struct {
	Dir  string
	Warn func(string)

	mu     sync.Mutex
	locked os.FileInfo
	unlock func()
}

// Hold takes the lock, or takes it anew if the folder has been replaced. It fails if another watch has it.
func (l *Lock) Hold() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	info, err := os.Stat(l.Dir)
	if err != nil {
		l.release()
		return fault.Local.Wrap(err)
	} else if l.locked != nil && os.SameFile(l.locked, info) {
		return nil
	}
	l.release()
	unlock, err := lockFolder(l.Dir)
	if _, taken := errors.AsType[*disk.LockedError](err); taken {
		return fault.WithHint(fmt.Errorf("%s is watched already: it is %w", printable.Text(l.Dir), err), "stop the other watch, or give this one a folder of its own")
	} else if err != nil {
		l.Warn(fmt.Sprintf("%s can't be locked, so a second watch on it would go unnoticed: %s", printable.Text(l.Dir), err))
	}
	l.locked, l.unlock = info, unlock
	return nil
}

// Release gives the lock up.
func (l *Lock) Release() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.release()
}

func (l *Lock) release() {
	if l.unlock != nil {
		l.unlock()
	}
	l.locked, l.unlock = nil, nil
}

// lockFolder leaves no file where it can do without, since other programs take what they find there.
func lockFolder(dir string) (unlock func(), _ error) {
	if !disk.IsLocal(dir) {
		return disk.Lock(filepath.Join(dir, lockName), "baton watch")
	}
	lock := flock.New(dir, flock.SetFlag(os.O_RDONLY))
	if locked, err := lock.TryLock(); err != nil {
		return nil, err
	} else if !locked {
		return nil, &disk.LockedError{}
	}
	return func() { _ = lock.Unlock() }, nil
}

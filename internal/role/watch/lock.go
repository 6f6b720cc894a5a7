package watch

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"baton/internal/core/fault"
	"baton/internal/core/printable"
	"baton/internal/system/disk"
)

// lockName is the lock's file in a folder that can't be locked itself.
const lockName = ".baton-watch"

// A lock keeps other watches off a folder, from whichever home. Each would run its hooks on the same files.
type lock struct {
	dir  string
	warn func(string)

	locked os.FileInfo
	unlock func()
}

// hold takes the lock, or takes it anew if the folder has been replaced. It fails if another watch has it.
func (l *lock) hold() error {
	info, err := os.Stat(l.dir)
	if err != nil {
		l.release()
		return fault.Local.Wrap(err)
	} else if l.locked != nil && os.SameFile(l.locked, info) {
		return nil
	}
	l.release()
	unlock, err := lockFolder(l.dir)
	if _, taken := errors.AsType[*disk.LockedError](err); taken {
		return fault.WithHint(fmt.Errorf("%s is watched already: it is %w", printable.Text(l.dir), err), "stop the other watch, or give this one a folder of its own")
	} else if err != nil {
		l.warn(fmt.Sprintf("%s can't be locked, so a second watch on it would go unnoticed: %s", printable.Text(l.dir), err))
	}
	l.locked, l.unlock = info, unlock
	return nil
}

// release gives the lock up.
func (l *lock) release() {
	if l.unlock != nil {
		l.unlock()
	}
	l.locked, l.unlock = nil, nil
}

// lockFolder leaves no file where it can do without, since other programs take what they find there.
func lockFolder(dir string) (unlock func(), _ error) {
	if !locksFolders(dir) {
		return disk.Lock(filepath.Join(dir, lockName), "baton watch")
	}
	held := flock.New(dir, flock.SetFlag(os.O_RDONLY))
	if locked, err := held.TryLock(); err != nil {
		return nil, err
	} else if !locked {
		return nil, &disk.LockedError{}
	}
	return func() { _ = held.Unlock() }, nil
}

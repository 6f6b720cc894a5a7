package watch

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"baton/internal/core/fault"
	"baton/internal/core/printable"
	"baton/internal/system/disk"
)

// lockName is the lock's file on a share, where a lock on the folder itself would not reach other machines.
const lockName = ".baton-watch"

// A lock keeps other watches off a folder, from whichever home. Each would run its hooks on the same files.
type lock struct {
	dir  string
	warn func(string)

	locked os.FileInfo
	shared bool // the lock's file was there, so a watch on another machine can't have it
	unlock func()
}

// hold takes the lock, or takes it anew if the folder has been replaced or has got a lock's file. It fails if another watch has it.
func (l *lock) hold() error {
	info, err := os.Stat(l.dir)
	_, unshared := os.Lstat(filepath.Join(l.dir, lockName))
	if err != nil {
		l.release()
		return fault.Local.Wrap(err)
	} else if l.locked != nil && os.SameFile(l.locked, info) && (l.shared || unshared != nil) {
		return nil
	}
	l.release()
	unlock, err := lockFolder(l.dir)
	if _, taken := errors.AsType[*disk.LockedError](err); taken {
		return fault.WithHint(fmt.Errorf("%s is watched already: it is %w", printable.Text(l.dir), err), "stop the other watch, or give this one a folder of its own")
	} else if err != nil {
		l.warn(fmt.Sprintf("%s can't be locked, so a second watch on it would go unnoticed: %s", printable.Text(l.dir), err))
	}
	l.locked, l.shared, l.unlock = info, unshared == nil || !isLocal(l.dir), unlock
	return nil
}

// release gives the lock up.
func (l *lock) release() {
	if l.unlock != nil {
		l.unlock()
	}
	l.locked, l.unlock = nil, nil
}

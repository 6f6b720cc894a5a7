package watch

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
	"golang.org/x/sys/unix"

	"baton/internal/system/disk"
)

// lockFolder locks dir. It leaves no lock file on a local disk, since other programs pick up what they find there.
// If the disk is shared with other machines and one of them has made the file, the file is locked too, in both
// ways in which their locks may arrive.
func lockFolder(dir string) (unlock func(), _ error) {
	path := filepath.Join(dir, lockName)
	if !isLocal(dir) {
		return disk.Lock(path, "baton watch")
	}
	folder := flock.New(dir, flock.SetFlag(os.O_RDONLY))
	locked, err := folder.TryLock()
	file, _ := os.OpenFile(path, os.O_RDWR, 0) // without it, the folder's lock must do
	if locked && file != nil {
		locked = !errors.Is(errors.Join(
			unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB),
			unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}),
		), unix.EAGAIN)
	}
	unlock = func() { _, _ = file.Close(), folder.Close() }
	if !locked {
		unlock()
		return nil, cmp.Or[error](err, &disk.LockedError{})
	}
	return unlock, nil
}

// isLocal reports whether dir is known not to be on a share, where one kind of lock may stand for the other.
func isLocal(dir string) bool {
	const zfsMagic = 0x2fc12fc1
	var volume unix.Statfs_t
	if unix.Statfs(dir, &volume) != nil {
		return false
	}
	switch uint32(volume.Type) {
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC, unix.TMPFS_MAGIC, unix.OVERLAYFS_SUPER_MAGIC, zfsMagic:
		return true
	}
	return false
}

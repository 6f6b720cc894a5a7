//go:build unix

package disk

import (
	"errors"
	"os"
	"syscall"
)

// SyncFolder makes the names in an open folder survive a power cut, and on macOS
// also all that fsync has handed to its drive. Some shares and FUSE file systems
// have no such call, which is no error.
func SyncFolder(folder *os.File) error {
	err := folder.Sync()
	if unsupported(err) { // on macOS that was F_FULLFSYNC
		err = syscall.Fsync(int(folder.Fd()))
	}
	if unsupported(err) {
		return nil
	}
	return err
}

func unsupported(err error) bool {
	return errors.Is(err, errors.ErrUnsupported) || errors.Is(err, syscall.EINVAL)
}

// Rename is [os.Rename]. It is durable once its folder is synced.
func Rename(from, to string) error { return os.Rename(from, to) }

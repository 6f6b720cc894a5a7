package disk

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
)

// In a browser, package os reaches only the home, which the receiving page keeps in the browser's own storage.

var (
	passingErrors = []error{syscall.EINTR, syscall.EAGAIN}
	fullErrors    = []error{syscall.ENOSPC}
)

// Sync returns once the browser has stored the file.
func Sync(f *os.File) error { return f.Sync() }

// SyncFolder is [Sync] for a folder's entries.
func SyncFolder(f *os.File) error { return f.Sync() }

// Rename is [os.Rename].
func Rename(from, to string) error { return os.Rename(from, to) }

// IsMountPoint is always false.
func IsMountPoint(string) bool { return false }

// DriveName is always "".
func DriveName(string) string { return "" }

// Free is not known.
func Free(string) (int64, error) { return 0, errors.ErrUnsupported }

// CheckInodes finds nothing, since there are none to run out of.
func CheckInodes(string) error { return nil }

// CheckWritable finds nothing, since all of the home is writable.
func CheckWritable(string) error { return nil }

// ChangeOf is not known.
func ChangeOf(*os.File) (Change, error) { return Change{}, errors.ErrUnsupported }

func mountPoint(string) (string, error)            { return "/", nil }
func originOf(string) Origin                       { return Origin{} }
func closeUncached(f *os.File, _ int64) error      { return f.Close() }
func openToRead(path string) (*os.File, error)     { return os.Open(path) }
func mkdirAll(path string, perm fs.FileMode) error { return os.MkdirAll(path, perm) }

func openFile(path string, flag int, perm fs.FileMode) (*os.File, error) {
	return os.OpenFile(path, flag, perm)
}

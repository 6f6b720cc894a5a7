//go:build unix

package disk

import (
	"errors"
	"os"
	"runtime"
	"syscall"
)

// Sync makes what was written to f survive a power cut. Use it in place of [os.File.Sync], which
// on macOS asks for F_FULLFSYNC and fails on a file system that lacks it, such as exFAT.
func Sync(f *os.File) error {
	if runtime.GOOS != "darwin" {
		return f.Sync()
	}
	return fullOrPlain(f.Sync, func() error { return syscall.Fsync(int(f.Fd())) })
}

// fullOrPlain falls back to the plain sync only if the full sync is not supported. After a failed write, a second
// sync would falsely succeed.
func fullOrPlain(full, plain func() error) error {
	if err := full(); !unsupported(err) {
		return err
	}
	return plain()
}

// SyncFolder makes the names in an open folder survive a power cut, and on macOS
// also all that fsync has handed to its drive. Some shares and FUSE file systems
// have no such call, which is no error.
func SyncFolder(folder *os.File) error {
	if err := Sync(folder); !unsupported(err) {
		return err
	}
	return nil
}

// unsupported knows the ways in which drivers say that they lack a call. That of exFAT on macOS says ENOTTY.
func unsupported(err error) bool {
	return isAny(err, []error{errors.ErrUnsupported, syscall.EINVAL, syscall.ENOTTY})
}

// Rename is [os.Rename]. It is durable once its folder is synced.
func Rename(from, to string) error { return os.Rename(from, to) }

func openToRead(path string) (*os.File, error) { return os.Open(path) }

package lotstore

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// allocate claims the file's blocks, so that it lies in one run and a full disk
// shows at once.
func allocate(f *os.File, from, size int64) error {
	err := unix.Fallocate(int(f.Fd()), 0, from, size-from)
	if err != nil && !errors.Is(err, errors.ErrUnsupported) && !errors.Is(err, unix.EINVAL) && !errors.Is(err, unix.EINTR) {
		return &os.PathError{Op: "allocate", Path: f.Name(), Err: err}
	}
	return f.Truncate(size)
}

package lotstore

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// bypassCache asks for direct I/O. A file system that refuses keeps its cache.
func bypassCache(f *os.File) { _, _ = unix.FcntlInt(f.Fd(), unix.F_SETFL, unix.O_DIRECT) }

// allocate claims the file's blocks, so that it lies in one run and a full disk
// shows at once.
func allocate(f *os.File, size int64) error {
	if err := unix.Fallocate(int(f.Fd()), 0, 0, size); errors.Is(err, unix.ENOSPC) {
		return err
	}
	return f.Truncate(size)
}

type eagerFile struct{ *os.File }

// writtenBack has each write start on its way to the disk at once.
func writtenBack(f *os.File) File { return eagerFile{f} }

func (f eagerFile) WriteAt(p []byte, off int64) (int, error) {
	n, err := f.File.WriteAt(p, off)
	_ = unix.SyncFileRange(int(f.Fd()), off, int64(n), unix.SYNC_FILE_RANGE_WRITE) // the sync reports failures
	return n, err
}

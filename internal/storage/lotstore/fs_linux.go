package lotstore

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// bypassCache asks for direct I/O. A file system that refuses keeps its cache.
func bypassCache(f file) File {
	_, _ = unix.FcntlInt(f.Fd(), unix.F_SETFL, unix.O_DIRECT)
	return directFile{f}
}

type directFile struct{ file }

// WriteAt goes through the cache on a disk whose sectors are larger than a page.
func (f directFile) WriteAt(p []byte, offset int64) (int, error) {
	n, err := f.File.WriteAt(p, offset)
	if !errors.Is(err, unix.EINVAL) {
		return n, err
	}
	_, _ = unix.FcntlInt(f.Fd(), unix.F_SETFL, 0)
	return f.File.WriteAt(p, offset)
}

// ReadAt drops the range from the cache instead, on a disk whose sectors are larger than a page.
func (f directFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	if !errors.Is(err, unix.EINVAL) {
		return n, err
	}
	const largestSector = 64 << 10 // only whole ones are dropped
	_, _ = unix.FcntlInt(f.Fd(), unix.F_SETFL, 0)
	_ = unix.Fadvise(int(f.Fd()), max(0, offset-largestSector), int64(len(p))+2*largestSector, unix.FADV_DONTNEED)
	return f.File.ReadAt(p, offset)
}

// stopReadahead keeps the cache from fetching the old bytes of a row that is being written past it.
func stopReadahead(f *os.File) { _ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_RANDOM) }

// allocate claims the file's blocks, so that it lies in one run and a full disk
// shows at once.
func allocate(f *os.File, from, size int64) error {
	err := unix.Fallocate(int(f.Fd()), 0, from, size-from)
	if err != nil && !errors.Is(err, errors.ErrUnsupported) && !errors.Is(err, unix.EINVAL) && !errors.Is(err, unix.EINTR) {
		return &os.PathError{Op: "allocate", Path: f.Name(), Err: err}
	}
	return f.Truncate(size)
}

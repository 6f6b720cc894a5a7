package lotstore

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"

	"baton/internal/system/disk"
)

// bypassCache asks for direct I/O. A file system that refuses keeps its cache.
func bypassCache(f *os.File) File {
	_, _ = unix.FcntlInt(f.Fd(), unix.F_SETFL, unix.O_DIRECT)
	return directFile{file{f}}
}

// A directFile uses direct I/O, but falls back to the cache on a disk whose sectors are larger than a page.
type directFile struct{ file }

func (f directFile) WriteAt(p []byte, offset int64) (int, error) {
	n, err := disk.Async{File: f.File}.WriteAt(p, offset)
	if !errors.Is(err, unix.EINVAL) {
		return n, err
	}
	_, _ = unix.FcntlInt(f.Fd(), unix.F_SETFL, 0)
	return f.File.WriteAt(p, offset)
}

func (f directFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := disk.Async{File: f.File}.ReadAt(p, offset)
	if !errors.Is(err, unix.EINVAL) {
		return n, err
	}
	const largestSector = 64 << 10 // only whole sectors are dropped from the cache
	_, _ = unix.FcntlInt(f.Fd(), unix.F_SETFL, 0)
	_ = unix.Fadvise(int(f.Fd()), max(0, offset-largestSector), int64(len(p))+2*largestSector, unix.FADV_DONTNEED)
	return f.File.ReadAt(p, offset)
}

// allocate claims the file's blocks, so that it lies in one run and a full disk
// shows at once.
func allocate(f *os.File, from, size int64) error {
	err := unix.Fallocate(int(f.Fd()), 0, from, size-from)
	if err != nil && !errors.Is(err, errors.ErrUnsupported) && !errors.Is(err, unix.EINVAL) && !errors.Is(err, unix.EINTR) {
		return &os.PathError{Op: "allocate", Path: f.Name(), Err: err}
	}
	return f.Truncate(size)
}

package disk

import (
	"errors"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// A Direct is a file that is read and written past the cache, in whole pages at aligned offsets and addresses. It
// falls back to the cache on a disk whose sectors are larger than a page.
type Direct struct {
	file *os.File
	via  interface {
		io.ReaderAt
		io.WriterAt
	}
}

// BypassCache asks for direct I/O. A file system that refuses keeps its cache.
func BypassCache(f *os.File) Direct {
	_, _ = unix.FcntlInt(f.Fd(), unix.F_SETFL, unix.O_DIRECT)
	return Direct{f, f}
}

// Async returns d as an [Async].
func (d Direct) Async() Direct { return Direct{d.file, Async{d.file}} }

// WriteAt implements [io.WriterAt].
func (d Direct) WriteAt(p []byte, offset int64) (int, error) {
	n, err := d.via.WriteAt(p, offset)
	if !errors.Is(err, unix.EINVAL) {
		return n, err
	}
	_, _ = unix.FcntlInt(d.file.Fd(), unix.F_SETFL, 0)
	return d.file.WriteAt(p, offset)
}

// ReadAt implements [io.ReaderAt].
func (d Direct) ReadAt(p []byte, offset int64) (int, error) {
	n, err := d.via.ReadAt(p, offset)
	if !errors.Is(err, unix.EINVAL) {
		return n, err
	}
	const largestSector = 64 << 10 // only whole sectors are dropped from the cache
	_, _ = unix.FcntlInt(d.file.Fd(), unix.F_SETFL, 0)
	_ = unix.Fadvise(int(d.file.Fd()), max(0, offset-largestSector), int64(len(p))+2*largestSector, unix.FADV_DONTNEED)
	return d.file.ReadAt(p, offset)
}

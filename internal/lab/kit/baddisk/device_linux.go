package baddisk

import (
	"context"
	"os"
	"slices"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

// A device is an image that is served as a FUSE file, for a loop device to use.
// It has no cache: a write has landed whole, or has failed.
type device struct {
	fs.Inode
	image *os.File

	mu       sync.Mutex
	fails    func(written []byte) bool
	failures int
	bad      []badSector
}

// A badSector fails every read that covers it, until it is written again.
type badSector struct {
	at  int64
	err syscall.Errno
}

func (b badSector) within(off int64, length int) bool {
	return off <= b.at && b.at < off+int64(length)
}

func (d *device) set(fails func([]byte) bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.fails, d.failures = fails, 0
}

func (d *device) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	out.Mode, out.Size = 0o600, imageBytes
	return 0
}

func (d *device) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO, 0
}

func (d *device) Read(_ context.Context, _ fs.FileHandle, p []byte, off int64) (fuse.ReadResult, syscall.Errno) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, sector := range d.bad {
		if sector.within(off, len(p)) {
			d.failures++
			return nil, sector.err
		}
	}
	n, err := d.image.ReadAt(p, off)
	return fuse.ReadResultData(p[:n]), fs.ToErrno(err)
}

func (d *device) Write(_ context.Context, _ fs.FileHandle, p []byte, off int64) (uint32, syscall.Errno) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.fails != nil && d.fails(p) {
		d.failures++
		return 0, syscall.EIO
	}
	d.bad = slices.DeleteFunc(d.bad, func(sector badSector) bool { return sector.within(off, len(p)) })
	n, err := d.image.WriteAt(p, off)
	return uint32(n), fs.ToErrno(err)
}

func (d *device) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno { return 0 }

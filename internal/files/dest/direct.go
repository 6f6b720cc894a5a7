package dest

import (
	"errors"
	"sync"
	"syscall"
	"unsafe"

	"baton/internal/system/buffer"
)

const (
	blockBytes  = buffer.PageBytes // what a direct write's address, offset and length are multiples of
	bounceBytes = 1 << 20
)

var bounces = sync.Pool{New: func() any { return (*[bounceBytes]byte)(buffer.New(bounceBytes)) }}

func address(p []byte) uintptr { return uintptr(unsafe.Pointer(unsafe.SliceData(p))) } //nolint:gosec // only its alignment is used

// writeDirect writes the whole blocks in p past the page cache, and the ragged
// ends through it.
func (s *stage) writeDirect(f *stagedFile, p []byte, off int64) error {
	start := min(int(-off&(blockBytes-1)), len(p))
	end := start + (len(p)-start)&^(blockBytes-1)
	err := s.writeBlocks(f, p[start:end], off+int64(start))
	if errors.Is(err, syscall.EINVAL) { // the device has larger blocks, or takes no direct writes
		s.direct.Store(false)
		return s.writeCached(f, p, off)
	}
	if err == nil {
		err = s.writeCached(f, p[:start], off)
	}
	if err == nil {
		err = s.writeCached(f, p[end:], off+int64(end))
	}
	return err
}

func (s *stage) writeBlocks(f *stagedFile, p []byte, off int64) error {
	direct, err := f.directHandle()
	if err != nil || len(p) == 0 {
		return err
	}
	if address(p)%blockBytes == 0 {
		return s.volume.write(direct, p, off)
	}
	bounce, _ := bounces.Get().(*[bounceBytes]byte)
	defer bounces.Put(bounce)
	for len(p) > 0 {
		n := copy(bounce[:], p)
		if err := s.volume.write(direct, bounce[:n], off); err != nil {
			return err
		}
		p, off = p[n:], off+int64(n)
	}
	return nil
}

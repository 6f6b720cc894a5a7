package disk

import (
	"os"
	"syscall"
)

// An Async is a file whose direct reads, direct writes and syncs occupy no thread while they wait. With a blocking
// call, Go would let the waiting thread keep its processor for some milliseconds, and then wake another thread. If
// the kernel refuses asynchronous I/O, the file's ordinary calls are used.
type Async struct{ *os.File }

// ReadAt implements [io.ReaderAt].
func (f Async) ReadAt(p []byte, offset int64) (int, error) {
	if n, _ := submit(f.File, opRead, p, offset); n == int64(len(p)) {
		return len(p), nil
	}
	return f.File.ReadAt(p, offset) // this call tells an error from the end of the file
}

// WriteAt implements [io.WriterAt].
func (f Async) WriteAt(p []byte, offset int64) (int, error) {
	switch n, _ := submit(f.File, opWrite, p, offset); {
	case n < 0 && n != -int64(syscall.EINTR):
		return 0, f.failure("write", n)
	case n == int64(len(p)):
		return len(p), nil
	}
	return f.File.WriteAt(p, offset)
}

// Sync is [os.File.Sync]. A sync that failed is not tried again, since the second try would falsely report success.
func (f Async) Sync() error {
	switch result, taken := submit(f.File, opSync, nil, 0); {
	case !taken:
		return f.File.Sync()
	case result < 0:
		return f.failure("sync", result)
	}
	return nil
}

func (f Async) failure(op string, result int64) error {
	return &os.PathError{Op: op, Path: f.Name(), Err: syscall.Errno(-result)}
}

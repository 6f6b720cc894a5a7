//go:build unix && !linux

package disk

import (
	"os"

	"golang.org/x/sys/unix"
)

func uncache(f *os.File, size int64) error {
	_ = unix.Fsync(int(f.Fd()))
	return eachWindow(f, size, func(window []byte, _ int64) error { return unix.Msync(window, unix.MS_INVALIDATE) })
}

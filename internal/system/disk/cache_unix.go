//go:build unix

package disk

import (
	"cmp"
	"os"

	"golang.org/x/sys/unix"
)

const windowBytes = 1 << 30

func closeUncached(f *os.File, size int64) error { return cmp.Or(uncache(f, size), f.Close()) }

// eachWindow maps a file part by part, and touches none of it. A file that can't
// be mapped is one that the system does not cache.
func eachWindow(f *os.File, size int64, use func(window []byte, off int64) error) error {
	for off := int64(0); off < size; off += windowBytes {
		window, err := unix.Mmap(int(f.Fd()), off, int(min(size-off, windowBytes)), unix.PROT_READ, unix.MAP_SHARED)
		if err != nil {
			return nil //nolint:nilerr // see above
		}
		err = use(window, off)
		if _ = unix.Munmap(window); err != nil {
			return err
		}
	}
	return nil
}

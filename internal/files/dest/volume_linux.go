package dest

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	system "baton/internal/system/disk"
)

const directFlag = unix.O_DIRECT

// ownsItsWrites reports whether dir's file system is known to tell syncfs of its failed writes.
// Overlayfs syncs the file system below it, and drops the errors.
func ownsItsWrites(dir string) bool { return system.IsLocal(dir) && !isOverlay(dir) }

func isOverlay(dir string) bool { return system.FileSystemOf(dir) == unix.OVERLAYFS_SUPER_MAGIC }

func (disk) isLocal(dir string) bool { return system.IsLocal(dir) }

// fits seeks, which Linux refuses past the file system's limit. Truncating
// would tell as well, but FAT and exFAT then write all those zeros.
func fits(f *os.File, size int64) bool {
	_, err := f.Seek(size, io.SeekStart)
	return !errors.Is(err, unix.EINVAL)
}

// reserve leaves out tmpfs, which would take every page now while the link waits. It also leaves out Btrfs,
// where a snapshot would keep the reserved space and the writes would need as much again.
func (disk) reserve(f *os.File, size int64) error {
	var stat unix.Statfs_t
	if unix.Fstatfs(int(f.Fd()), &stat) == nil && (uint32(stat.Type) == unix.TMPFS_MAGIC || uint32(stat.Type) == unix.BTRFS_SUPER_MAGIC) {
		return nil
	}
	return uninterrupted(func() error { return unix.Fallocate(int(f.Fd()), 0, 0, size) })
}

// writesBack leaves out overlayfs, whose files have no pages of their own.
func (disk) writesBack(dir string) bool { return !isOverlay(dir) }

func (disk) writeBack(f *os.File, off, length int64, wait bool) error {
	flags := unix.SYNC_FILE_RANGE_WRITE
	if wait {
		flags = unix.SYNC_FILE_RANGE_WAIT_BEFORE
	}
	return uninterrupted(func() error { return unix.SyncFileRange(int(f.Fd()), off, length, flags) })
}

func (disk) syncAll(f *os.File) error { return unix.Syncfs(int(f.Fd())) }

func (disk) syncAllReports(dir string) bool {
	var name unix.Utsname
	return ownsItsWrites(dir) && unix.Uname(&name) == nil && syncfsReports(unix.ByteSliceToString(name.Release[:]))
}

// syncfsReports is false for a kernel before 5.8, whose syncfs always succeeds.
func syncfsReports(release string) bool {
	var major, minor int
	_, _ = fmt.Sscanf(release, "%d.%d", &major, &minor)
	return major > 5 || major == 5 && minor >= 8
}

func (disk) unwrittenBytes() int64 {
	system, _ := procfs.NewDefaultFS()
	memory, err := system.Meminfo()
	if err != nil || memory.DirtyBytes == nil || memory.WritebackBytes == nil {
		return 0
	}
	return int64(*memory.DirtyBytes + *memory.WritebackBytes)
}

// watches pin files: Linux keeps an inode for as long as inotify watches it.
type watches int

func (disk) newPinner() (pinner, error) {
	fd, err := unix.InotifyInit1(unix.IN_CLOEXEC)
	if err != nil {
		return nil, err
	}
	return watches(fd), nil
}

func (w watches) pin(f *os.File) error {
	_, err := addWatch(int(w), f, unix.IN_DELETE_SELF)
	return err
}

func (w watches) Close() error { return unix.Close(int(w)) }

// stopReadahead keeps reads from caching blocks that direct writes are about to fill.
func stopReadahead(f *os.File) { _ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_RANDOM) }

func renameExclusive(fromFolder int, from string, toFolder int, to string) error {
	return unix.Renameat2(fromFolder, from, toFolder, to, unix.RENAME_NOREPLACE)
}

package source

import (
	"errors"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// volumes remembers each device's type of file system, since asking a share
// takes a round trip.
type volumes struct{ types sync.Map }

func (v *volumes) typeOf(fd int) uint32 {
	var file unix.Stat_t
	var volume unix.Statfs_t
	if unix.Fstat(fd, &file) != nil {
		return 0
	}
	known, ok := v.types.Load(file.Dev)
	if !ok && unix.Fstatfs(fd, &volume) == nil {
		known, _ = v.types.LoadOrStore(file.Dev, uint32(volume.Type))
	}
	magic, _ := known.(uint32)
	return magic
}

func (v *volumes) cleanMappedPages(file *os.File) bool {
	fd := int(file.Fd())
	switch v.typeOf(fd) {
	case unix.TMPFS_MAGIC, unix.RAMFS_MAGIC, unix.HUGETLBFS_MAGIC: // their pages are never clean
		return false
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC:
		return hasNoWriter(file) || unix.SyncFileRange(fd, 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT) == nil
	}
	err := unix.Fdatasync(fd)
	return err == nil || errors.Is(err, unix.EINVAL) || errors.Is(err, unix.EROFS) // as on a disc, which nothing writes
}

// hasNoWriter spares a freshly written file the wait for the disk. Its owner gets
// a read lease only while no program has it open or mapped for writing.
func hasNoWriter(file *os.File) bool {
	if _, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_RDLCK); err != nil {
		return false
	}
	_, _ = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK) // closing the file ends it too
	return true
}

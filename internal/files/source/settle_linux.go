package source

import (
	"errors"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"baton/internal/system/disk"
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

const zfsMagic = 0x2fc12fc1

// keepsChangeTimes is false for shares and FUSE, where others can write unseen, and for tmpfs and
// the overlays that may lie on it, where a mapped write moves no time.
func (v *volumes) keepsChangeTimes(file *os.File) bool {
	switch v.typeOf(int(file.Fd())) {
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC, zfsMagic:
		return true
	}
	return false
}

func (v *volumes) cleanMappedPages(file *os.File) bool {
	fd := int(file.Fd())
	if v.typeOf(fd) == zfsMagic {
		return unix.Fdatasync(fd) == nil
	}
	return unix.SyncFileRange(fd, 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT) == nil
}

// dropPages evicts the file from the page cache. It is cheaper than disk.CloseUncached, which reads all of a file
// that stays cached.
func dropPages(file *os.File) (closed bool) {
	_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) // a file system that refuses has no such cache, or fails the read too
	return false
}

// hasWriter does not ask NFS or SMB, which refuse a lease with the same error if their server has granted none.
func (v *volumes) hasWriter(file *os.File) (written, known bool) {
	switch v.typeOf(int(file.Fd())) {
	case unix.NFS_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC, 0:
		return false, false
	}
	err := disk.CheckNoWriter(file)
	written = errors.Is(err, unix.EAGAIN)
	return written, written || err == nil
}

// awaitWrite waits for any buffered write that is under way, however long it stalls. A write call holds the file's
// lock, which SEEK_DATA needs too. XFS takes that lock for every read instead.
func awaitWrite(file *os.File) bool {
	_, err := unix.Seek(int(file.Fd()), 0, unix.SEEK_DATA)
	return err == nil || errors.Is(err, unix.ENXIO) // it is all a hole
}

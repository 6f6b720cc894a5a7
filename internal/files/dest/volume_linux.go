package dest

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"sync"
	"syscall"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	system "baton/internal/system/disk"
)

const directFlag = unix.O_DIRECT

// fileSystemOf returns the magic number of dir's file system, or 0.
func fileSystemOf(dir string) uint32 {
	var stat unix.Statfs_t
	if unix.Statfs(dir, &stat) != nil {
		return 0
	}
	return uint32(stat.Type)
}

// fileSystemName returns the type under which dir's file system is mounted, or "". Unlike
// the magic number, it tells one FUSE program from another.
func fileSystemName(dir string) string {
	var stat unix.Stat_t
	mounts, err := procfs.GetMounts()
	if err != nil || unix.Stat(dir, &stat) != nil {
		return ""
	}
	device := uint64(stat.Dev) //nolint:unconvert // its type differs between processors
	for _, mount := range mounts {
		if mount.MajorMinorVer == fmt.Sprintf("%d:%d", unix.Major(device), unix.Minor(device)) {
			return mount.FSType
		}
	}
	return ""
}

// ownsItsWrites lists the file systems that are known to tell syncfs of their failed writes.
// It leaves out overlayfs, which syncs the file system below it and drops the errors.
func ownsItsWrites(kind uint32) bool {
	switch kind {
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC, unix.TMPFS_MAGIC:
		return true
	}
	return false
}

// isLocal leaves out FUSE and shares, where syncfs may not reach the server.
func (disk) isLocal(dir string) bool {
	kind := fileSystemOf(dir)
	return ownsItsWrites(kind) || kind == unix.OVERLAYFS_SUPER_MAGIC
}

const zfsMagic = 0x2fc12fc1

// timekeeping does not probe tmpfs, where a write through a memory map moves no time, nor overlayfs, which may lie on it.
func (disk) timekeeping(dir string) timekeeping {
	switch fileSystemOf(dir) {
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC:
		return trueTimes
	case unix.NFS_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC, unix.CEPH_SUPER_MAGIC, unix.FUSE_SUPER_MAGIC, zfsMagic:
		return unknownTimes
	case unix.EXFAT_SUPER_MAGIC, unix.MSDOS_SUPER_MAGIC:
		return noTimes
	}
	return someTimes
}

func changeTime(info fs.FileInfo) int64 {
	stat, _ := info.Sys().(*syscall.Stat_t)
	return stat.Ctim.Nano()
}

// fits reports whether f could be size bytes long. It seeks there, which Linux refuses past the file system's
// limit. Truncating would tell as well, but FAT and exFAT then write all those zeros.
func fits(f *os.File, size int64) bool {
	_, err := f.Seek(size, io.SeekStart)
	return !errors.Is(err, unix.EINVAL)
}

// reserve allocates a file's space. It leaves out tmpfs, which would take every page now while the download waits.
// It also leaves out Btrfs, where a snapshot would keep the reserved space and the writes would need as much
// again.
func (disk) reserve(f *os.File, size int64) error {
	var stat unix.Statfs_t
	if unix.Fstatfs(int(f.Fd()), &stat) == nil && (uint32(stat.Type) == unix.TMPFS_MAGIC || uint32(stat.Type) == unix.BTRFS_SUPER_MAGIC) {
		return nil
	}
	return uninterrupted(func() error { return unix.Fallocate(int(f.Fd()), 0, 0, size) })
}

// cloneRange makes one file (to) share the blocks of another (from), for length bytes starting at off.
func cloneRange(to, from *os.File, off, length int64) error {
	return unix.IoctlFileCloneRange(int(to.Fd()), &unix.FileCloneRange{Src_fd: int64(from.Fd()), Src_offset: uint64(off), Src_length: uint64(length), Dest_offset: uint64(off)})
}

// hasStoredLength is true for an uncached file on ext4 whose last byte has a block, since ext4 stores the length
// when it gives that block. Setting the length again would read and write the block, at two seeks for each file.
func hasStoredLength(f *os.File, size int64) bool {
	var stat unix.Statfs_t
	if unix.Fstatfs(int(f.Fd()), &stat) != nil || uint32(stat.Type) != unix.EXT4_SUPER_MAGIC {
		return false
	}
	_, err := f.Seek(size-1, unix.SEEK_DATA)
	return err == nil
}

// writesBack leaves out overlayfs, whose files have no pages of their own.
func (disk) writesBack(dir string) bool { return fileSystemOf(dir) != unix.OVERLAYFS_SUPER_MAGIC }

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
	return ownsItsWrites(fileSystemOf(dir)) && unix.Uname(&name) == nil && syncfsReports(unix.ByteSliceToString(name.Release[:]))
}

// syncfsReports is false for a kernel before 5.8, whose syncfs always succeeds.
func syncfsReports(release string) bool {
	var major, minor int
	_, _ = fmt.Sscanf(release, "%d.%d", &major, &minor)
	return major > 5 || major == 5 && minor >= 8
}

func (disk) unwrittenBytes() int64 {
	proc, _ := procfs.NewDefaultFS()
	memory, err := proc.Meminfo()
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

func (w watches) pin(f *os.File) (unpin func(), _ error) {
	watch, err := unix.InotifyAddWatch(int(w), system.PathOf(f), unix.IN_DELETE_SELF)
	return func() { _, _ = unix.InotifyRmWatch(int(w), uint32(watch)) }, err // it has ended if the file has gone
}

// most leaves other programs three quarters of the user's watches.
func (watches) most() int { return max(maxPins, allowedWatches()/4) }

var allowedWatches = sync.OnceValue(func() (count int) {
	text, _ := os.ReadFile("/proc/sys/fs/inotify/max_user_watches")
	_, _ = fmt.Sscan(string(text), &count)
	return count
})

func (w watches) Close() error { return unix.Close(int(w)) }

// stopReadahead keeps reads from caching blocks that direct writes are about to fill.
func stopReadahead(f *os.File) { _ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_RANDOM) }

func renameExclusive(fromFolder int, from string, toFolder int, to string) error {
	return unix.Renameat2(fromFolder, from, toFolder, to, unix.RENAME_NOREPLACE)
}

// canGuard lists the file systems that only this kernel writes to, and that have hard links and leases.
func (disk) canGuard(dir string) bool {
	kind := fileSystemOf(dir)
	return ownsItsWrites(kind) || kind == zfsMagic
}

// hasAccessList reports whether a file has a POSIX access list that says more than its mode.
func hasAccessList(f *os.File) bool {
	size, err := unix.Fgetxattr(int(f.Fd()), "system.posix_acl_access", nil)
	return err == nil && size > 0
}

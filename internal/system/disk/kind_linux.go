package disk

import "golang.org/x/sys/unix"

// FileSystemOf returns the magic number of dir's file system, or 0.
func FileSystemOf(dir string) uint32 {
	var stat unix.Statfs_t
	if unix.Statfs(dir, &stat) != nil {
		return 0
	}
	return uint32(stat.Type)
}

// IsLocal reports whether dir is known to be this machine's alone. It leaves out
// FUSE and shares, where a sync or a lock on a folder may not reach the server.
func IsLocal(dir string) bool {
	switch FileSystemOf(dir) {
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC, unix.TMPFS_MAGIC, unix.OVERLAYFS_SUPER_MAGIC:
		return true
	}
	return false
}

package disk

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// VolumeID tells the file system at path from others. Some kinds get a new id when they are mounted.
func VolumeID(path string) (string, error) {
	var stat unix.Statfs_t
	err := unix.Statfs(path, &stat)
	return fmt.Sprintf("%08x%08x", uint32(stat.Fsid.Val[0]), uint32(stat.Fsid.Val[1])), err
}

// isMountRoot also knows a bind mount, whose device may be its parent's.
func isMountRoot(path string) bool {
	var stat unix.Statx_t
	return unix.Statx(unix.AT_FDCWD, path, 0, 0, &stat) == nil && stat.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0
}

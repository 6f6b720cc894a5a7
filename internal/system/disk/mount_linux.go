package disk

import "golang.org/x/sys/unix"

// isMountRoot also knows a bind mount, whose device may be its parent's.
func isMountRoot(path string) bool {
	var stat unix.Statx_t
	return unix.Statx(unix.AT_FDCWD, path, 0, 0, &stat) == nil && stat.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0
}

//go:build unix

package disk

import "golang.org/x/sys/unix"

// Free returns how many bytes this user can still write to the volume of path.
func Free(path string) (int64, error) {
	var stat unix.Statfs_t
	err := unix.Statfs(path, &stat)
	return int64(stat.Bavail) * int64(stat.Bsize), err //nolint:unconvert // the types differ by system
}

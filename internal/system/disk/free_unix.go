//go:build unix

package disk

import (
	"io/fs"

	"golang.org/x/sys/unix"
)

// Free returns how many bytes this user can still write to the volume of path.
func Free(path string) (int64, error) {
	var stat unix.Statfs_t
	err := unix.Statfs(path, &stat)
	return int64(stat.Bavail) * BlockBytes(&stat), err
}

// CheckInodes returns [ErrNoInodes] if the volume of path is known to take no more files.
func CheckInodes(path string) error {
	var stat unix.Statfs_t
	if unix.Statfs(path, &stat) == nil && stat.Files > 0 && stat.Ffree == 0 && stat.Bavail > 0 {
		return ErrNoInodes
	}
	return nil
}

// CheckWritable fails for a folder that is on a read-only disk, or not this user's to write to. It writes nothing.
func CheckWritable(dir string) error {
	if err := unix.Access(dir, unix.W_OK); err != nil {
		return &fs.PathError{Op: "write to", Path: dir, Err: err}
	}
	return nil
}

package dest

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"baton/internal/core/fault"
	"baton/internal/core/printable"
	"baton/internal/files/tree"
)

// CheckWritable fails if no package could arrive in dir. It leaves nothing there, and does not make dir.
func CheckWritable(dir string) error {
	if err := CheckFileSystem(dir); err != nil {
		return err
	}
	probe, err := os.MkdirTemp(nearest(dir), ".baton-*.partial")
	if err == nil {
		err = os.Remove(probe)
	} else if isFull(err) {
		return nil // the package may be there already
	}
	return tree.Failure("receive into", dir, err)
}

// CheckFileSystem fails if dir is, or would be, on a file system that is known to spoil a package.
// An rclone mount can lose the bytes of files whose folder is renamed, which is how a package gets its name.
func CheckFileSystem(dir string) error {
	if kind := fileSystemName(nearest(dir)); kind == "fuse.rclone" {
		err := fault.Local.Errorf("can't receive into %s: it is on an rclone mount (%s), which can lose files when their folder is renamed", printable.Text(dir), kind)
		return fault.WithHint(err, "receive onto a disk, and copy from there with `rclone copy`")
	}
	return nil
}

// nearest returns dir, or the first folder above it that is there.
func nearest(dir string) string {
	for dir = filepath.Clean(dir); dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	return dir
}

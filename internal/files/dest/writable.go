package dest

import (
	"os"

	"baton/internal/core/fault"
	"baton/internal/core/printable"
	"baton/internal/files/tree"
	system "baton/internal/system/disk"
)

// CheckWritable fails if no package could arrive in dir. It leaves nothing there, and does not make dir.
func CheckWritable(dir string) error {
	if err := CheckFileSystem(dir); err != nil {
		return err
	}
	probe, err := os.MkdirTemp(system.Nearest(dir), ".baton-*.partial")
	if err == nil {
		err = os.Remove(probe)
	} else if system.Full(err) {
		return nil // the package may be there already
	}
	return tree.Failure("receive into", dir, err)
}

// CheckFileSystem fails if dir is, or would be, on a file system that is known to spoil a package.
// An rclone mount can lose the bytes of files whose folder is renamed, which is how a package gets its name.
func CheckFileSystem(dir string) error {
	if kind := fileSystemName(system.Nearest(dir)); kind == "fuse.rclone" {
		err := fault.Local.Errorf("can't receive into %s: it is on an rclone mount (%s), which can lose files when their folder is renamed", printable.Text(dir), kind)
		return fault.WithHint(err, "receive onto a disk, and copy from there with `rclone copy`")
	}
	return nil
}

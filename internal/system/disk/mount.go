package disk

import (
	"errors"
	"io/fs"
	"path/filepath"
)

// HasDrive reports whether a file system begins at a real path.
func HasDrive(folder string) bool {
	mount, err := mountPoint(folder)
	return err == nil && mount == folder
}

// Locate returns the absolute path, without symlinks, that path has or would get, and the mount point of the file
// system that it is or would be on.
func Locate(path string) (resolved, mount string, err error) {
	if path, err = filepath.Abs(path); err != nil {
		return "", "", err
	}
	resolved, err = filepath.EvalSymlinks(path)
	if parent := filepath.Dir(path); errors.Is(err, fs.ErrNotExist) && parent != path {
		resolved, mount, err = Locate(parent)
		return filepath.Join(resolved, filepath.Base(path)), mount, err
	} else if err != nil {
		return "", "", err
	}
	mount, err = mountPoint(resolved)
	return resolved, mount, err
}

package dest

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"baton/internal/files/tree"
)

// CheckWritable fails if no package could arrive in dir. It leaves nothing there, and does not make dir.
func CheckWritable(dir string) error {
	probe, err := os.MkdirTemp(nearest(dir), ".baton-*.partial")
	if err == nil {
		err = os.Remove(probe)
	} else if isFull(err) {
		return nil // the package may be there already
	}
	return tree.Failure("receive into", dir, err)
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

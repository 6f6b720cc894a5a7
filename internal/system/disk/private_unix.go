//go:build unix

package disk

import (
	"io/fs"
	"os"
)

func mkdirAll(path string, perm fs.FileMode) error { return os.MkdirAll(path, perm) }

func openFile(path string, flag int, perm fs.FileMode) (*os.File, error) {
	return os.OpenFile(path, flag, perm)
}

//go:build unix

package disk

import (
	"path/filepath"

	"golang.org/x/sys/unix"
)

func mountPoint(path string) (string, error) {
	var own, above unix.Stat_t
	err := unix.Stat(path, &own)
	for parent := filepath.Dir(path); err == nil && parent != path; path, parent = parent, filepath.Dir(parent) {
		if err = unix.Stat(parent, &above); above.Dev != own.Dev {
			break
		}
	}
	return path, err
}

//go:build unix

package disk

import (
	"path/filepath"

	"golang.org/x/sys/unix"
)

// IsMountPoint reports whether a file system is mounted on the folder at path.
func IsMountPoint(path string) bool {
	var own, above unix.Stat_t
	return isMountRoot(path) || unix.Stat(path, &own) == nil && unix.Stat(path+"/..", &above) == nil && own.Dev != above.Dev
}

func mountPoint(path string) (string, error) {
	for path != filepath.Dir(path) && !IsMountPoint(path) {
		path = filepath.Dir(path)
	}
	return path, nil
}

// DriveName is empty here, where every drive but the system's own has a folder with a name.
func DriveName(string) string { return "" }

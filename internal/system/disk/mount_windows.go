package disk

import (
	"path/filepath"

	"golang.org/x/sys/windows"
)

// IsMountPoint is false on Windows, where a path into an absent drive leads nowhere.
func IsMountPoint(string) bool { return false }

func mountPoint(path string) (string, error) {
	name, err := windows.UTF16FromString(path)
	if err != nil {
		return "", err
	}
	mount := make([]uint16, len(name)+1)
	err = windows.GetVolumePathName(&name[0], &mount[0], uint32(len(mount)))
	return filepath.Clean(windows.UTF16ToString(mount)), err
}

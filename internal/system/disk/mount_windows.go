package disk

import (
	"path/filepath"
	"strings"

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

// DriveName returns a name for the top folder of a drive or share: the volume's label, or else the drive's letter.
func DriveName(top string) string {
	var label [windows.MAX_PATH + 1]uint16
	volume := filepath.VolumeName(top)
	if root, err := windows.UTF16PtrFromString(volume + `\`); err == nil {
		_ = windows.GetVolumeInformation(root, &label[0], uint32(len(label)), nil, nil, nil, nil, 0) // the letter will do
	}
	if name := windows.UTF16ToString(label[:]); name != "." && filepath.IsLocal(name) && filepath.Base(name) == name {
		return name
	}
	return strings.ToUpper(strings.TrimSuffix(volume[strings.LastIndex(volume, `\`)+1:], ":"))
}

package disk

import "golang.org/x/sys/windows"

// Free returns how many bytes this user can still write to the volume of path.
func Free(path string) (int64, error) {
	name, err := windows.UTF16PtrFromString(path)
	if err != nil {
		return 0, err
	}
	var free uint64
	err = windows.GetDiskFreeSpaceEx(name, &free, nil, nil)
	return int64(free), err
}

// CheckInodes has nothing to check on Windows.
func CheckInodes(string) error { return nil }

// CheckWritable returns nil on Windows, where only a write can tell.
func CheckWritable(string) error { return nil }

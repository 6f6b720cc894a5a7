//go:build !linux

package disk

// VolumeID is empty on this system.
func VolumeID(string) (string, error) { return "", nil }

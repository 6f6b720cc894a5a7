package recipient

import (
	"io/fs"
	"syscall"
)

// uncopied returns something of a file that a copy of it does not keep.
func uncopied(info fs.FileInfo) uint64 {
	if data, ok := info.Sys().(*syscall.Win32FileAttributeData); ok {
		return uint64(data.CreationTime.Nanoseconds())
	}
	return 0
}

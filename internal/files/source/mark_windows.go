package source

import (
	"io/fs"
	"syscall"
)

// markOf uses the creation time, which shows a replaced file. Package os
// reports no change time on Windows.
func markOf(info fs.FileInfo) mark {
	data, _ := info.Sys().(*syscall.Win32FileAttributeData)
	return mark{changeTime: data.CreationTime.Nanoseconds()}
}

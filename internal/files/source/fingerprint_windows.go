package source

import (
	"io/fs"
	"syscall"
)

// fingerprintOf uses the creation time, which shows a replaced file. Package os
// reports no change time on Windows.
func fingerprintOf(info fs.FileInfo) fingerprint {
	data, _ := info.Sys().(*syscall.Win32FileAttributeData)
	return fingerprint{changeTime: data.CreationTime.Nanoseconds()}
}

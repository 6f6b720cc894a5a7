package source

import (
	"io/fs"
	"syscall"

	"baton/internal/core/digest"
)

// fingerprintOf uses the creation time, which shows a replaced file. Package os
// reports no change time on Windows.
func fingerprintOf(info fs.FileInfo) fingerprint {
	data, _ := info.Sys().(*syscall.Win32FileAttributeData)
	return fingerprint{changeTime: data.CreationTime.Nanoseconds()}
}

// mounting returns no generation id on Windows, where file times are never trusted.
func mounting([]string) digest.Hash { return digest.Hash{} }

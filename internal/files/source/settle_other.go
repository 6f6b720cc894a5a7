//go:build !linux

package source

import (
	"os"

	"baton/internal/system/disk"
)

func dropPages(file *os.File) (closed bool) {
	_ = disk.CloseUncached(file) // a file system that refuses has no such cache, or fails the read too
	return true
}

package source

import (
	"os"
	"syscall"
)

type volumes struct{}

// cleanMappedPages needs no flush of the drive, which [os.File.Sync] would add.
func (*volumes) cleanMappedPages(file *os.File) bool {
	_ = syscall.Fsync(int(file.Fd())) // a volume that refuses is read-only
	return true
}

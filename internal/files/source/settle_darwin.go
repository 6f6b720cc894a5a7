package source

import (
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

type volumes struct{}

func (*volumes) keepsChangeTimes(file *os.File) bool {
	var volume unix.Statfs_t
	err := unix.Fstatfs(int(file.Fd()), &volume)
	name := unix.ByteSliceToString(volume.Fstypename[:])
	return err == nil && (name == "apfs" || name == "hfs")
}

func hasWriter(*os.File) (written, known bool) { return false, false }

// cleanMappedPages needs no flush of the drive, which [os.File.Sync] would add.
func (*volumes) cleanMappedPages(file *os.File) bool {
	_ = syscall.Fsync(int(file.Fd())) // a volume that refuses is read-only
	return true
}

func awaitWrite(*os.File) bool { return true }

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

func (*volumes) hasWriter(*os.File) (written, known bool) { return false, false }

// cleanMappedPages writes out the file's dirty pages. It avoids [os.File.Sync], which would also flush the drive.
func (*volumes) cleanMappedPages(file *os.File) bool {
	_ = syscall.Fsync(int(file.Fd())) // a volume that refuses is read-only
	return true
}

func awaitWrite(*os.File) bool { return true }

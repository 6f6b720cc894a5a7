package dest

import (
	"io/fs"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

func fits(f *os.File, size int64) bool {
	var stat unix.Statfs_t
	return size <= maxFATFileBytes || unix.Fstatfs(int(f.Fd()), &stat) != nil ||
		unix.ByteSliceToString(stat.Fstypename[:]) != "msdos"
}

func changeTime(info fs.FileInfo) int64 {
	stat, _ := info.Sys().(*syscall.Stat_t)
	return stat.Ctimespec.Nano()
}

func renameExclusive(fromFolder int, from string, toFolder int, to string) error {
	return unix.RenameatxNp(fromFolder, from, toFolder, to, unix.RENAME_EXCL)
}

func typeOf(dir string) string {
	var stat unix.Statfs_t
	_ = unix.Statfs(dir, &stat) // it is unknown then
	return unix.ByteSliceToString(stat.Fstypename[:])
}

func (disk) timekeeping(dir string) timekeeping {
	switch typeOf(dir) {
	case "apfs", "hfs", "smbfs", "nfs":
		return unknownTimes
	case "exfat", "msdos":
		return noTimes
	}
	return someTimes
}

func (disk) canGuard(string) bool { return false }

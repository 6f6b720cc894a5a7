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

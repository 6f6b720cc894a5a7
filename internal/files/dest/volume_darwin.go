package dest

import (
	"os"

	"golang.org/x/sys/unix"
)

func fits(f *os.File, size int64) bool {
	var stat unix.Statfs_t
	return size <= maxFATFileBytes || unix.Fstatfs(int(f.Fd()), &stat) != nil ||
		unix.ByteSliceToString(stat.Fstypename[:]) != "msdos"
}

func renameExclusive(fromFolder int, from string, toFolder int, to string) error {
	return unix.RenameatxNp(fromFolder, from, toFolder, to, unix.RENAME_EXCL)
}

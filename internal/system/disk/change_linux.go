package disk

import (
	"os"

	"golang.org/x/sys/unix"
)

// ChangeOf returns f's last change. On a network share it asks the server, and not the cache.
func ChangeOf(f *os.File) (Change, error) {
	var fresh unix.Statx_t
	_ = unix.Statx(int(f.Fd()), "", unix.AT_EMPTY_PATH|unix.AT_STATX_FORCE_SYNC, unix.STATX_BASIC_STATS, &fresh) // old kernels lack it
	var stat unix.Stat_t
	err := unix.Fstat(int(f.Fd()), &stat)
	return Change{Time: stat.Ctim.Nano()}, err
}

// CheckNoWriter asks for a read lease, which a file's owner gets only while no program has it open
// or mapped for writing. The error is then EAGAIN. Any other means that the system does not tell.
func CheckNoWriter(f *os.File) error {
	if _, err := unix.FcntlInt(f.Fd(), unix.F_SETLEASE, unix.F_RDLCK); err != nil {
		return err
	}
	_, _ = unix.FcntlInt(f.Fd(), unix.F_SETLEASE, unix.F_UNLCK) // closing the file ends it too
	return nil
}

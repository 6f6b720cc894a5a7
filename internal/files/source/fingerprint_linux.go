package source

import (
	"io/fs"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"baton/internal/core/digest"
)

func fingerprintOf(info fs.FileInfo) fingerprint {
	stat, _ := info.Sys().(*syscall.Stat_t)
	return fingerprint{stat.Ctim.Nano(), stat.Ino}
}

// mounting returns a generation id that changes with each boot, and whenever one of the mount points is mounted
// again. A drive that loses power can keep a write and lose the file's new times, so times from an earlier
// generation prove nothing.
func mounting(mountPoints []string) digest.Hash {
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // without /proc, the mount ids still count
	state := digest.Sum("mounting", boot)
	for _, folder := range mountPoints {
		var stat unix.Statx_t
		if unix.Statx(unix.AT_FDCWD, folder, 0, unix.STATX_MNT_ID|unix.STATX_MNT_ID_UNIQUE, &stat) == nil {
			state = digest.Sum("mounting", state[:], digest.Number(stat.Mnt_id))
		}
	}
	return state
}

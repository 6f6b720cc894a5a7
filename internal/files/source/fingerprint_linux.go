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

// mounting changes with each boot, and whenever one of the mount points gets its drive anew.
// A drive that loses power can keep a write and lose its times, so those tell nothing across that.
func mounting(mountPoints []string) digest.Hash {
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // a system without /proc has the rest
	state := digest.Sum("mounting", boot)
	for _, folder := range mountPoints {
		var stat unix.Statx_t
		if unix.Statx(unix.AT_FDCWD, folder, 0, unix.STATX_MNT_ID|unix.STATX_MNT_ID_UNIQUE, &stat) == nil {
			state = digest.Sum("mounting", state[:], digest.Number(stat.Mnt_id))
		}
	}
	return state
}

package source

import (
	"io/fs"
	"syscall"

	"baton/internal/core/digest"
)

func fingerprintOf(info fs.FileInfo) fingerprint {
	stat, _ := info.Sys().(*syscall.Stat_t)
	return fingerprint{stat.Ctimespec.Nano(), stat.Ino}
}

// mounting changes with each boot: a drive that loses power can keep a write and lose its times.
func mounting([]string) digest.Hash {
	boot, _ := syscall.Sysctl("kern.bootsessionuuid") // every supported release has it
	return digest.Sum("mounting", []byte(boot))
}

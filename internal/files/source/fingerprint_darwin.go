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

// mounting returns a generation id that changes with each boot. A drive that loses power can keep a write and lose
// the file's new times, so times from before a boot prove nothing.
func mounting([]string) digest.Hash {
	boot, _ := syscall.Sysctl("kern.bootsessionuuid") // every supported macOS has it
	return digest.Sum("mounting", []byte(boot))
}

package source

import (
	"io/fs"
	"syscall"
)

func fingerprintOf(info fs.FileInfo) fingerprint {
	stat, _ := info.Sys().(*syscall.Stat_t)
	return fingerprint{stat.Ctim.Nano(), stat.Ino}
}

package source

import (
	"io/fs"
	"syscall"
)

func markOf(info fs.FileInfo) mark {
	stat, _ := info.Sys().(*syscall.Stat_t)
	return mark{stat.Ctimespec.Nano(), stat.Ino}
}

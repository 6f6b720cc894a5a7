//go:build unix

package recipient

import (
	"io/fs"
	"syscall"
)

// uncopied returns something of a file that a copy of it does not keep.
func uncopied(info fs.FileInfo) uint64 {
	if stat, ok := info.Sys().(*syscall.Stat_t); ok {
		return stat.Ino
	}
	return 0
}

package buffer

import "golang.org/x/sys/unix"

// preferHugePages asks for huge pages around size bytes at address. Direct I/O
// from such memory is one segment for the disk, where small pages make hundreds.
// A kernel that refuses keeps small pages.
func preferHugePages(address uintptr, size int) {
	const huge = 2 << 20
	first, end := address&^(huge-1), (address+uintptr(size)+huge-1)&^(huge-1)
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, first, end-first, unix.MADV_HUGEPAGE)
}

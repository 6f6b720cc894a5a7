package hugepages

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// Use asks for huge pages for the addresses into which the heap will grow, up to a quarter
// of the computer's memory. Go has no setting for that, but it reuses what has been freed.
// No memory is taken until it is used.
func Use() {
	var computer unix.Sysinfo_t
	if unix.Sysinfo(&computer) == nil {
		bytes := min(uint64(computer.Totalram)*uint64(computer.Unit)/4, uint64(^uint(0)>>2), 16<<30)
		_ = unix.Madvise(make([]byte, bytes), unix.MADV_HUGEPAGE) // a kernel may have none
		runtime.GC()
	}
}

package hugepages

import (
	"math"
	"runtime"

	"golang.org/x/sys/unix"
)

// Use asks for huge pages for the addresses into which the heap will grow, up to a quarter
// of the computer's memory. Go has no setting for that, but it reuses what has been freed.
// No memory is taken until it is used.
func Use() {
	const block = 64 << 20 // Go clears all of a block if it has used any of it before
	var computer unix.Sysinfo_t
	if unix.Sysinfo(&computer) != nil || math.MaxInt < 1<<32 {
		return
	}
	memory := float64(computer.Totalram) * float64(computer.Unit)
	blocks := make([][]byte, int(min(memory/4, 16<<30)/block))
	for i := range blocks {
		blocks[i] = make([]byte, block)
		_ = unix.Madvise(blocks[i], unix.MADV_HUGEPAGE) // a kernel may have none
	}
	clear(blocks)
	runtime.GC()
}

package cli

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"

	"github.com/spf13/cobra"

	"baton/internal/cli/program"
)

// softMemoryBytes is the memory use at which the garbage collector starts to work harder. It leaves room under the
// promised 512 MB for what the Go runtime does not count. Only a connection of several Gbit/s needs more.
const softMemoryBytes = 440_000_000

// sendThreads is enough to fill 10 Gbit/s, and further threads would spend their time looking for work. A receive
// gets more, since Go counts a thread as busy for the first milliseconds that it waits for the disk.
const sendThreads, receiveThreads = 8, 16

// fitRuntime sets Go's memory limit and thread count for the given number of concurrent transfers.
func fitRuntime(cmd *cobra.Command, transfers int64, threads int) {
	if !program.OwnsProcess(cmd) {
		return
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		program.LimitMemory(transfers * softMemoryBytes)
	}
	if os.Getenv("GOGC") == "" {
		paceCollector()
	}
	runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), threads))
}

// garbageBytes is how much garbage may always build up between collections, so that a short command needs no
// collection.
const garbageBytes = 32 << 20

var paceCollector = sync.OnceFunc(func() { collectAt(100 * garbageBytes / (4 << 20)) }) // Go's first collection is at 4 MiB

// collectAt sets the growth of the heap that triggers the next collection. After that, the allowed garbage is
// proportional to what a collection has to scan. Go's default also counts buffers, which would double a transfer's
// memory.
func collectAt(percent int) {
	debug.SetGCPercent(percent)
	runtime.AddCleanup(new([64]byte), func(struct{}) {
		heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}}
		metrics.Read(heap)
		live, scanned := max(heap[0].Value.Uint64(), 1), heap[1].Value.Uint64()
		collectAt(int(min(100*max(garbageBytes, 3*scanned)/live, 100)))
	}, struct{}{})
}

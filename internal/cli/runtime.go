package cli

import (
	"os"
	"runtime"
	"runtime/debug"
	"sync"
)

// softMemoryBytes is where the collector starts to work harder. It leaves room
// under the promised 512 MB for what the Go runtime does not count.
const softMemoryBytes = 440_000_000

// sendThreads can fill 10 Gbit/s, and more spend their time looking for work. A receive
// gets more, since Go counts a thread for the first milliseconds that it waits for the disk.
const sendThreads, receiveThreads = 8, 16

// fitRuntime sets Go's memory and threads for so many transfers at once.
func fitRuntime(transfers int64, threads int) {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(transfers * softMemoryBytes)
	}
	if os.Getenv("GOGC") == "" {
		putOffCollecting()
	}
	runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), threads))
}

// putOffCollecting has the first collection wait for a heap of 32 MB, not 4. A short
// command then needs none.
var putOffCollecting = sync.OnceFunc(func() {
	usual := debug.SetGCPercent(800)
	runtime.AddCleanup(new([64]byte), func(percent int) { debug.SetGCPercent(percent) }, usual)
})

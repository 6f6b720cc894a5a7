package cli

import (
	"os"
	"runtime"
	"runtime/debug"
	"sync"
)

// softMemoryBytes is where the collector starts to work harder. It leaves room
// under the promised 512 MB for what the Go runtime does not count.
const softMemoryBytes = 400_000_000

// maxProcs threads can fill 10 Gbit/s. More spend their time looking for work.
const maxProcs = 8

// fitRuntime sets Go's memory and threads for so many transfers at once.
func fitRuntime(transfers int64) {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(transfers * softMemoryBytes)
	}
	if os.Getenv("GOGC") == "" {
		putOffCollecting()
	}
	runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), maxProcs))
}

// putOffCollecting has the first collection wait for a heap of 32 MB, not 4. A short
// command then needs none.
var putOffCollecting = sync.OnceFunc(func() {
	usual := debug.SetGCPercent(800)
	runtime.AddCleanup(new([64]byte), func(percent int) { debug.SetGCPercent(percent) }, usual)
})

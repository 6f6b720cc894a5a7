package program

import (
	"runtime"
	"runtime/debug"
	"testing"
	"time"
)

func TestTheMemoryLimitFollowsWhatIsInUse(t *testing.T) {
	const softBytes = 128 << 20
	await := func(what string, ok func(limit int64) bool) {
		t.Helper()
		for deadline := time.Now().Add(time.Minute); !ok(debug.SetMemoryLimit(-1)); runtime.GC() {
			if time.Now().After(deadline) {
				t.Fatalf("the limit is %d, not %s", debug.SetMemoryLimit(-1), what)
			}
		}
	}
	LimitMemory(softBytes)
	held := make([]byte, softBytes)
	await("above what is held", func(limit int64) bool { return limit > softBytes+garbageBytes })
	runtime.KeepAlive(held)
	await("the soft one again", func(limit int64) bool { return limit == softBytes })
}

package program

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"testing"
	"time"
)

// It comes first, since [LimitMemory] goes on setting the limit.
func TestGarbageHasRoomBesideALargeHeap(t *testing.T) {
	const heldBytes = 1 << 30 // which is never touched
	held := make([]byte, heldBytes)
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	debug.FreeOSMemory() // since freed memory counts against the limit until it is returned
	debug.SetMemoryLimit(limitFor(0))
	heap := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(heap)
	if room := int64(heap[0].Value.Uint64()) - int64(heap[1].Value.Uint64()); room < garbageBytes/2 {
		t.Errorf("the collector leaves %d bytes for garbage, not about %d", room, garbageBytes)
	}
	runtime.KeepAlive(held)
}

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

package program

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// garbageBytes is the least room for garbage under the memory limit. With no room the collector would run without a
// pause, free nothing, and take half the processor.
const garbageBytes = 16 << 20

// usablePercent is the part of its memory limit that Go lets the heap use. Of half a gigabyte, the rest is as much
// as all the room for garbage.
const usablePercent = 97

// LimitMemory makes the collector keep the process under softBytes. While the memory in use leaves no room under
// softBytes, the limit is raised to follow it after each collection.
func LimitMemory(softBytes int64) {
	debug.SetMemoryLimit(limitFor(softBytes))
	runtime.AddCleanup(new([64]byte), LimitMemory, softBytes)
}

func limitFor(softBytes int64) int64 {
	return max(softBytes, (memoryInUse()+garbageBytes)*100/usablePercent)
}

// memoryInUse returns what the last collection could not free.
func memoryInUse() int64 {
	samples := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"},
	}
	metrics.Read(samples)
	of := func(i int) int64 { return int64(samples[i].Value.Uint64()) }
	total, released, free, objects, live := of(0), of(1), of(2), of(3), of(4)
	return total - released - free - objects + live
}

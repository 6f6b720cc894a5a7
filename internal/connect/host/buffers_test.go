package host

import (
	"testing"
	"unsafe"

	"baton/internal/engine/machine"
	"baton/internal/system/buffer"
)

func TestStaggeredBuffersBeginInEveryCacheLineOfAPage(t *testing.T) {
	const alignedAt, bytes, lines = 12, 10_000, buffer.PageBytes / cacheLineBytes
	for staggered, want := range map[bool]int{false: 1, true: lines} {
		b, starts := newBuffers(Config{BufferBytes: 20 * bytes, AlignedAt: alignedAt, Staggered: staggered}), map[uintptr]bool{}
		for name := machine.Buffer(1); name <= lines; name++ { // more than the pool holds
			b.lend(name, bytes)
			lent := b.find(name).bytes
			start := uintptr(unsafe.Pointer(&lent[alignedAt])) % buffer.PageBytes
			if starts[start] = true; len(lent) != bytes || start%cacheLineBytes != 0 {
				t.Fatalf("buffer %d has %d bytes, and its aligned one at %d in a page", name, len(lent), start)
			}
		}
		if len(starts) != want || !starts[0] {
			t.Errorf("staggered: %t, they begin at %v, not in %d places", staggered, starts, want)
		}
	}
}

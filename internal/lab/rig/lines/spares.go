package lines

import (
	"math/bits"
	"sync"
)

// spares are the buffers of delivered packets, by the power of two of their size. As garbage, gigabytes a second of
// them would keep the collector running, and it holds up every line.
var spares [18]sync.Pool

// keep returns a copy of a packet.
func keep(data []byte) []byte {
	class := bits.Len(uint(len(data) - 1))
	if spare, found := spares[class].Get().(*[]byte); found {
		return append((*spare)[:0], data...)
	}
	return append(make([]byte, 0, 1<<class), data...)
}

// reuse takes a packet that has been delivered.
func reuse(data []byte) { spares[bits.Len(uint(cap(data)))-1].Put(&data) }

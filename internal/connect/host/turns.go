package host

import (
	"sync"
	"sync/atomic"

	"baton/internal/engine/frame"
	"baton/internal/engine/tuning"
)

// shortTurnBytes is one record of TLS.
const shortTurnBytes = 16 << 10

// A turn is the memory for what one read brings. A connection that waits for bytes has none.
type turn struct {
	bytes    []byte
	arrivals [64]arrival // stepped under one hold of the lock
}

type arrival struct {
	frame frame.Frame
	data  []byte
	more  bool
	bytes int
}

var longTurns, shortTurns = turnPool(tuning.TurnBytes), turnPool(shortTurnBytes)

func turnPool(bytes int) *sync.Pool {
	return &sync.Pool{New: func() any { return &turn{bytes: make([]byte, bytes)} }}
}

// turns lends read buffers to a host's readers. When the host is short of processor time, hundreds of readers wait
// for its lock, each holding a turn. A reader never waits for another's turn to come free, since TLS may have to
// write during a read.
type turns struct {
	mostLong int64 // or 0
	long     atomic.Int64
}

func (t *turns) take() *turn {
	if t.long.Add(1) <= t.mostLong || t.mostLong == 0 {
		return longTurns.Get().(*turn)
	}
	t.long.Add(-1)
	return shortTurns.Get().(*turn)
}

func (t *turns) giveBack(used *turn) {
	if clear(used.arrivals[:]); len(used.bytes) == shortTurnBytes {
		shortTurns.Put(used)
		return
	}
	t.long.Add(-1)
	longTurns.Put(used)
}

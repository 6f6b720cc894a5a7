package sched

import (
	"time"

	"baton/internal/engine/tuning"
)

// A tunnel is what has been learned of a proxy that cuts each connection after some bytes.
// All that is under way at a cut is lost, so a flow had better end before it.
type tunnel struct {
	furthest int64 // the most that any flow has moved
	cuts     int   // of flows that got about as far, each to another peer than the last
	last     *peer
	until    time.Time // when a flow may try to get further again
}

// cut records the loss of a flow.
func (t *tunnel) cut(now time.Time, f *flow) {
	if f.owed == 0 || 2*f.moved <= t.furthest || f.peer == t.last {
		return
	}
	if t.cuts, t.last = t.cuts+1, f.peer; t.cuts >= tuning.LeastFlows {
		t.cuts, t.until = 0, now.Add(tuning.Stall)
	}
}

// allows reports whether a flow may be expected to last for so many more bytes.
func (t *tunnel) allows(now time.Time, f *flow, bytes int) bool {
	return !now.Before(t.until) || f.moved+int64(f.owed+bytes) <= max(t.furthest, leastSpan)
}

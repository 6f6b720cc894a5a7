package sched

import (
	"slices"
	"time"

	"baton/internal/core/identity"
	"baton/internal/engine/tuning"
)

// An eviction is a peer's closing of an idle connection that was still needed. Relays do that when they have too many.
type eviction struct {
	peer  identity.ID
	at    time.Time
	again bool // the same peer has done so before, so it was not just a restart or a short outage
}

// noteEviction halves the connections once many peers keep closing them. If all callers only dialled again,
// each would push out another, and soon none would stay connected long enough to get anything done.
func (s *Scheduler) noteEviction(f *flow) {
	const leastConns = 3 * tuning.CallConns // as behind the smallest routers
	needed := f.open && f.owed == 0 && f == f.peer.home && f.peer.warm
	if !needed || !s.config.TakesTurns || s.now.Sub(s.foundAt) < tuning.Stall/3 {
		return
	}
	s.evictions = slices.DeleteFunc(s.evictions, func(e eviction) bool { return s.now.Sub(e.at) > tuning.Stall })
	before := len(s.evictions)
	s.evictions = slices.DeleteFunc(s.evictions, func(e eviction) bool { return e.peer == f.peer.to.ID })
	s.evictions = append(s.evictions, eviction{f.peer.to.ID, s.now, len(s.evictions) < before})
	fullPeers := 0
	for _, e := range s.evictions {
		if e.again {
			fullPeers++
		}
	}
	fewer := max(min(len(s.flows), s.config.MaxConns)/2, leastConns)
	if fullPeers > max(len(s.flows)/8, tuning.CallConns) && fewer < s.config.MaxConns {
		s.evictions = nil
		s.narrow(fewer)
	}
}

package sched

import (
	"math"

	"baton/internal/engine/tuning"
)

// longWindow returns what a flow of pulls may owe so that its spans are long, or 0. Each span wakes both
// ends several times, which on an ordinary line costs more than its bytes do. See journal/wake-ups.md.
func (s *Scheduler) longWindow(f *flow) int {
	// Near the end the lots must finish together, which needs short spans.
	if !s.lineHoldsBack(f.peer) || s.End().Sub(s.now) <= tuning.Stall {
		return 0
	}
	// All flows together ask for half of the buffers at most, or some would take them from the rest.
	lasts := min(tuning.LongWindow, s.buffersLast())
	bytes := int(min(f.rate(0)*lasts.Seconds(), float64(f.moved), tuning.LongWindowBytes))
	if !s.tunnel.allows(s.now, f, bytes) {
		return 0
	}
	return max(bytes, 0)
}

// lineHoldsBack reports whether the user's own line, rather than p's, seems to set the pace of p's flows. Otherwise
// a long window would wait in p's queue, where it delays other users and blinds the gauges. Under a limit
// it would arrive in a burst, and a slow line has [Scheduler.thrifty] spans instead.
func (s *Scheduler) lineHoldsBack(p *peer) bool {
	return s.config.Limit == 0 && !s.opening() && s.best > tuning.LeastFlows*tuning.FastFlow &&
		s.peersAreQuiet() && p.rate(0) < p.uplink/4
}

// peersAreQuiet reports whether enough pongs have come to tell that the peers are not busy.
func (s *Scheduler) peersAreQuiet() bool {
	filled := 1 - math.Exp(-float64(s.compared)/tuning.GaugeMemory) // apart begins at zero
	return s.compared >= tuning.GaugeMemory/2 && s.apart <= filled*tuning.BusyShare
}

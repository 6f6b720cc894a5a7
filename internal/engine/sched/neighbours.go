package sched

import (
	"time"

	"baton/internal/engine/tuning"
)

const aimedQueue, steering, leastShare = 25 * time.Millisecond, 0.05, 0.7

// sharing bounds what all flows together may owe.
type sharing struct {
	mostOwed   float64
	mean, peak float64
}

func (s *Scheduler) shares() bool {
	return s.inRuns && s.config.Limit == 0 && !s.opening()
}

func (s *Scheduler) bounded() bool { return s.mostOwed > 0 && s.shares() }

func (s *Scheduler) steerDebt() {
	if !s.shares() || len(s.gauges) < gauges {
		s.sharing = sharing{}
		return
	}
	if s.mostOwed == 0 {
		s.mostOwed, s.mean = float64(s.link.owed), s.link.rate(0)
	}
	s.mean += (s.link.rate(0) - s.mean) / 32
	s.peak = max(s.peak, s.mean)
	queue := min(s.gauges[0].queue, s.gauges[1].queue, 3*aimedQueue)
	switch {
	case queue <= tuning.Jitter:
		s.mostOwed *= 1.03
	case s.link.rate(0) < leastShare*s.peak:
		s.mostOwed *= 1.01
	default:
		s.mostOwed += steering * (aimedQueue - queue).Seconds() * max(s.peak, 4*s.mostOwed)
	}
	s.mostOwed = max(min(s.mostOwed, 2*float64(s.link.owed)), 2*leastWindow)
}

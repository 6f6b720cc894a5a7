package sched

import "baton/internal/engine/machine"

// Throttled is the event that the host now holds the program to another [Config.Limit].
type Throttled struct {
	machine.News
	Limit float64
}

// SetLimit replaces [Config.Limit].
func (s *Scheduler) SetLimit(limit float64) { s.config.Limit = limit }

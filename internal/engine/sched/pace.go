package sched

import (
	"time"

	"baton/internal/engine/tuning"
)

// A Pace spreads bytes evenly over time, so that they build no queue. The zero value holds nothing back.
type Pace struct {
	Rate  float64 // bytes a second
	Total int64   // that have gone at any rate
	next  time.Time
}

// Next returns when more may go.
func (p *Pace) Next() time.Time { return p.next }

// Step cuts a number of bytes down to what may go at once, in whole units.
func (p *Pace) Step(bytes, unit int) int {
	if p.Rate == 0 {
		return bytes
	}
	return min(bytes, max(int(p.Rate*tuning.PaceStep.Seconds())/unit, 1)*unit)
}

// Pay counts bytes that have gone.
func (p *Pace) Pay(now time.Time, bytes int) { p.PayLate(now, bytes, tuning.PaceStep) }

// PayLate is [Pace.Pay] for bytes that other traffic may have held up. The next ones may make up for so long a delay.
func (p *Pace) PayLate(now time.Time, bytes int, delay time.Duration) {
	if p.Total += int64(bytes); p.Rate == 0 {
		return
	}
	if least := now.Add(-delay); p.next.Before(least) {
		p.next = least
	}
	p.next = p.next.Add(timeFor(bytes, p.Rate))
}

// paced reports whether c is asked for at the pace of repair.
func (c *piece) paced() bool { return c.push == nil && c.priority.Repairs() }

// holds reports whether c must wait for the pace.
func (s *Scheduler) holds(c *piece) bool {
	held := c.paced() && s.now.Before(s.Repair.next)
	s.held = s.held || held
	return held
}

// release has work planned once the pace allows what it has held back.
func (s *Scheduler) release() {
	if s.held && !s.now.Before(s.Repair.next) {
		s.held, s.stale = false, true
	}
}

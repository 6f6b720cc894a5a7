package sched

import (
	"slices"
	"time"

	"baton/internal/engine/tuning"
)

// hedge has late work done again, as far as the waste allows.
func (s *Scheduler) hedge() {
	s.racing = 0
	for f := range s.allFlows() {
		s.racing += f.racing(s.now)
	}
	for f := range s.allFlows() {
		if f.owed > 0 {
			s.hedgeFlow(f)
		}
	}
}

// racing returns how many bytes of its spare spans f may still move before they are called off.
func (f *flow) racing(now time.Time) (bytes int64) {
	for _, a := range f.spans {
		if a.spare && !a.waits {
			bytes += int64(a.length())
		}
	}
	if now.Sub(f.stepped) > 2*f.peer.aim() {
		return min(bytes, int64(f.rate(0)*tuning.Patience.Seconds()))
	}
	return bytes
}

// hedgeFlow judges a flow's spans, from the last. A silence is expected to last as long again.
// A late span is left to race, and its flow gives way to another.
func (s *Scheduler) hedgeFlow(f *flow) {
	p, ahead, spared := f.peer, f.owed, 0
	silence, rate := f.silence(s.now), f.rate(s.rate(p))
	for _, a := range slices.Backward(f.spans) {
		if a.waits {
			continue
		}
		c, end := a.piece, silence+timeFor(ahead, rate)
		if ahead -= a.length(); c == nil || s.now.Sub(a.asked) < p.trip() {
			continue
		}
		horizon := s.horizon(c.lot)
		sure := s.now.Sub(a.asked) > 2*p.aim()+s.backlog()
		if !c.mixed && s.peerIsLate(c, horizon) && s.mayWaste(c.bytes-c.unasked.length(), sure) {
			s.restart(c)
			s.retire(f)
		}
		// A span costs little to repeat, so it does not wait long for work that may be less urgent.
		soon, bytes := min(horizon, 2*tuning.Patience+s.backlog()), spared+a.length()
		if !a.spare && end > soon && late(end, soon, s.again(c, p, bytes)) && s.mayWaste(a.length(), sure) {
			s.spare(a)
			s.retire(f)
			spared, s.racing = bytes, s.racing+int64(a.length())
		}
	}
}

// peerIsLate reports whether a piece that goes whole would be done sooner by another peer.
// Each attempt that was given up shows that the cost of one is more than was thought.
func (s *Scheduler) peerIsLate(c *piece, horizon time.Duration) bool {
	p := c.bound
	end := p.silence(s.now) + timeFor(c.missing.length(), s.rate(p))
	if end <= horizon {
		return false
	}
	fresh := s.elsewhere(c, p, c.bytes) * time.Duration(c.attempts)
	return late(end, horizon, fresh) && s.now.Sub(c.began) > fresh/2
}

// retire takes a flow's place, and gives it no work for a while.
func (s *Scheduler) retire(f *flow) {
	if !f.late(s.now) {
		f.lateAt, f.window = s.now, leastWindow
	}
	s.serve(f, nil)
}

// mayWaste reports whether more bytes may move in vain. Most of the share is saved for
// work that is sure to be late, and half of it for the end.
func (s *Scheduler) mayWaste(bytes int, sure bool) bool {
	share := tuning.WasteShare
	if sure {
		share *= 2.5
	}
	if s.End().Sub(s.now) > tuning.Patience+s.backlog() {
		share /= 2
	}
	allowed := int64(share * float64(s.totals.Kept+s.totals.Left))
	return s.totals.Wasted+s.racing < max(allowed-int64(bytes), 2*tuning.FirstWindow)
}

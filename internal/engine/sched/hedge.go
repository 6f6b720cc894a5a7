package sched

import (
	"slices"
	"time"

	"baton/internal/engine/tuning"
)

// sureWaste is the share of a transfer that may move twice for work that is sure to be late.
const sureWaste = 2.5 * tuning.WasteShare

// hedge requests late work a second time, as far as the budget for wasted bytes allows.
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

// racing returns how many bytes f may still move for spans that were asked for again elsewhere, before they are
// called off.
func (f *flow) racing(now time.Time) (bytes int64) {
	for _, a := range f.spans {
		if a.spare && !a.waits {
			bytes += int64(a.length())
		}
	}
	if now.Sub(f.stepped) > 2*f.peer.aim() {
		return min(bytes, int64(f.rate(0)*tuning.AnswerTimeout.Seconds()))
	}
	return bytes
}

// hedgeFlow checks a flow's spans for lateness, the last one first. It assumes that a silent flow will stay silent
// for as long again. A late span is not cancelled but races its duplicate, and its flow gives its place to another.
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
		horizon, asked := s.horizon(c.lot), c.bytes-c.unasked.length()
		// Repeating a want is free if its peer is silent and has sent no byte of the piece.
		free := !a.pushed && c.missing.length() == c.bytes && p.silence(s.now) > 2*p.aim()+s.backlog()
		if !c.mixed && s.peerIsLate(c, horizon) && (free || s.mayRedo(a, asked) || s.crawls(c) && s.MayRepeat(asked, true)) {
			s.restart(c)
			s.retire(f)
		}
		if bytes := spared + a.length(); !a.spare && end > horizon && late(end, horizon, s.again(c, p, bytes)) && s.mayRedo(a, a.length()) {
			s.spare(a)
			s.retire(f)
			spared, s.racing = bytes, s.racing+int64(a.length())
		}
	}
}

// peerIsLate reports whether a piece that must move whole with one peer would be done sooner by another peer. Each
// abandoned attempt raises the estimated cost of the next.
func (s *Scheduler) peerIsLate(c *piece, horizon time.Duration) bool {
	p := c.bound
	end := p.silence(s.now) + timeFor(c.missing.length(), s.rate(p))
	if end <= horizon {
		return false
	}
	fresh := s.elsewhere(c, p, c.bytes) * time.Duration(c.attempts)
	return late(end, horizon, fresh) && s.now.Sub(c.began) > fresh/2
}

// Bearable returns how long a peer may hold work up before that counts as a failure. A peer on the same machine or
// switch has no path that could be at fault, and most often waits for a core.
func Bearable(roundTrip time.Duration) time.Duration {
	if roundTrip < tuning.Jitter {
		return tuning.Standstill
	}
	return tuning.AnswerTimeout
}

// crawls reports whether a put counts as failed although it still moves: it has taken longer than a busy machine
// explains, and will take as long again.
func (s *Scheduler) crawls(c *piece) bool {
	p := c.bound
	bearable := Bearable(p.roundTrip) + s.elsewhere(c, p, c.bytes)
	return c.push != nil && min(s.now.Sub(c.began)-s.backlog(), timeFor(c.missing.length(), s.rate(p))) > bearable
}

// retire takes a flow's place, and gives it no work for a while.
func (s *Scheduler) retire(f *flow) {
	if !f.late(s.now) {
		f.lateAt, f.window = s.now, leastWindow
	}
	s.serve(f, nil)
}

// mayRedo reports whether so many bytes may move again for a late span. Most of the waste
// is saved for work that is sure to be late. A put is sure only after a standstill, since
// a busy machine holds up a sound relay for seconds.
func (s *Scheduler) mayRedo(a *span, bytes int) bool {
	p, age, share := a.flow.peer, s.now.Sub(a.asked)-s.backlog(), tuning.WasteShare
	switch {
	case !a.pushed || age > tuning.Standstill:
		if age > 2*p.aim() {
			// A relay uses up its budget for waste while its line is full, and would then have to wait for its last
			// few ranges.
			if !a.pushed && s.line.pace(s.now) < s.best/2 && (!a.piece.mixed || min(int64(s.line.owed), s.totals.Left) <= tuning.LeastFlows*tuning.FirstWindow) {
				return true
			}
			share = sureWaste
		} else if s.full() {
			return false
		}
		return s.totals.Wasted+s.racing < max(s.allowance(share)-int64(bytes), 2*tuning.FirstWindow)
	case p.silence(s.now) > p.aim()+s.backlog():
		return s.MayRepeat(bytes, false)
	}
	// While the line is busy, it is more likely the line's own queue that holds the span up.
	// A piece that is well under way is not worth starting again.
	cheap := bytes <= a.length() || a.piece.missing.length() > a.piece.bytes*3/4
	return cheap && s.backlog() < 2*tuning.Slack && s.repeat(bytes, max(s.allowance(tuning.RepeatShare/2), 2*tuning.FirstWindow))
}

// full reports whether the line is at work and has more of it waiting. A race would then only hold that up.
func (s *Scheduler) full() bool {
	return s.backlog() >= 2*tuning.Slack && s.line.silence(s.now) < 2*tuning.Slack && s.line.rate(0) > s.lineRate()/2
}

// MayRepeat reports whether bytes may be put again, and charges them if so. The budget is larger for work that has
// failed than for work that is only predicted to be late. Unlike a want, a put can't be called off, so it is charged
// in full at once. On predictions, a small package may repeat a tenth of its size, up to most of a full-size piece.
func (s *Scheduler) MayRepeat(bytes int, failed bool) bool {
	all := s.totals.Kept + s.totals.Left
	allowed := max(s.allowance(tuning.RepeatShare), min(all/10, mostSpan*3/4), 2*tuning.FirstWindow)
	if failed {
		allowed += int64(sureWaste * float64(all+s.expected))
	}
	return s.repeat(bytes, allowed)
}

func (s *Scheduler) repeat(bytes int, allowed int64) bool {
	fits := s.repeated+int64(bytes) <= allowed
	if fits {
		s.repeated += int64(bytes)
	}
	return fits
}

// allowance returns a share of the transfer, of which half is saved for its end.
func (s *Scheduler) allowance(share float64) int64 {
	if s.End().Sub(s.now) > tuning.AnswerTimeout+s.backlog() {
		share /= 2
	}
	return int64(share * float64(s.totals.Kept+s.totals.Left))
}

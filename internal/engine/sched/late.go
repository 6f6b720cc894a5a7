package sched

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"time"

	"baton/internal/engine/frame"
	"baton/internal/engine/tuning"
)

// never is later than any prediction.
const never = 24 * time.Hour

// late is the one rule: work is late if its end passes that of the transfer
// by more than a fresh attempt takes.
func late(end, transferEnd, fresh time.Duration) bool { return end-transferEnd > fresh }

// Late applies the rule for lateness to a machine's own work, which is predicted
// to end at end, and would take fresh to do again.
func (s *Scheduler) Late(end time.Time, fresh time.Duration) bool {
	return late(end.Sub(s.now), s.End().Sub(s.now), fresh)
}

// End predicts when all that is needed and expected will have moved, if nothing is late.
func (s *Scheduler) End() time.Time {
	return s.now.Add(timeFor(s.totals.Left+s.expected, s.linkRate()))
}

// EndOf predicts when the needed pieces of a lot will have moved, at the pace of its working
// sources. It is now for a lot that has none, or one that is idle.
func (s *Scheduler) EndOf(name frame.Lot) time.Time {
	l := cmp.Or(s.lots[name], &lot{})
	var rate float64
	for _, o := range l.sources {
		switch p := o.peer; {
		case !p.works(s.now):
		case p.owed == 0:
			return s.now
		default:
			rate += p.pace(s.now)
		}
	}
	if rate == 0 {
		return s.now
	}
	if s.short() {
		rate *= 4 // they compete with other flows, and gain as those end
	}
	return s.now.Add(timeFor(l.left, rate))
}

// linkRate returns the link's best recent rate. Until it is measured, the link is taken for slow.
func (s *Scheduler) linkRate() float64 {
	if s.best > 0 {
		return s.best
	}
	guess := float64(tuning.LeastFlows) * tuning.SlowFlow
	return min(guess, cmp.Or(s.config.Limit, guess))
}

// backlog returns how long the link needs for all that is owed. Any answer may wait that long.
func (s *Scheduler) backlog() time.Duration {
	return max(min(timeFor(s.link.owed, s.linkRate()), tuning.Stall/2), timeFor(s.link.owed, cmp.Or(s.config.Limit, math.Inf(1))))
}

// horizon returns the end against which a lot's pieces are late. That is the end of the work
// in hand once the link runs short of it, since a machine may need it done before it gives more.
func (s *Scheduler) horizon(l *lot) time.Duration {
	var rate float64
	for _, o := range l.sources {
		if o.peer.works(s.now) {
			rate += s.hope(o.peer)
		}
	}
	left := s.totals.Left
	if s.short() {
		left += s.expected
	}
	return max(timeFor(left, s.linkRate()), timeFor(l.unasked, rate))
}

// hope returns the rate that a new flow to p may reach: more than was measured, once the link has room.
func (s *Scheduler) hope(p *peer) float64 {
	share := s.linkRate() * tuning.Memory.Seconds() / (tuning.Memory.Seconds() + float64(s.link.owed)/leastWindow)
	return max(p.rate(0), min(share, cmp.Or(p.uplink/4, share)))
}

// fresh predicts how long p needs for some bytes on a flow that has to gather speed.
func (s *Scheduler) fresh(p *peer, bytes int, dial bool) time.Duration {
	trips := 1 + bits.Len(uint(bytes/tuning.LeastWindow))
	if dial || p.home == nil || !p.home.open {
		trips += 2
	}
	return 2*tuning.Slack + time.Duration(trips)*p.trip() + p.silence(s.now) + timeFor(bytes, s.hope(p))
}

// elsewhere returns the least time that a source other than p needs for some bytes of c.
func (s *Scheduler) elsewhere(c *piece, p *peer, bytes int) time.Duration {
	least := never
	for _, o := range c.lot.sources {
		if o.peer != p && s.couldTake(o, c) {
			least = min(least, s.fresh(o.peer, bytes, false))
		}
	}
	return least
}

func (s *Scheduler) couldTake(o *source, c *piece) bool {
	return o.usable(s.now).Has(c.Row) && (c.push == nil || o.peer.affords(c.bytes))
}

// again returns the least time in which bytes of c that p owes could move on another flow.
func (s *Scheduler) again(c *piece, p *peer, bytes int) time.Duration {
	same := s.fresh(p, bytes, true)
	if c.mixed {
		return min(same, s.elsewhere(c, p, bytes))
	}
	return same
}

// wouldBeLate reports whether a piece that goes whole is better left to another peer than p.
func (s *Scheduler) wouldBeLate(c *piece, p *peer) bool {
	if c.mixed {
		return false
	}
	cost := func(p *peer) time.Duration { return p.trip() + p.silence(s.now) + timeFor(p.owed+c.bytes, s.rate(p)) }
	end, horizon := cost(p), s.horizon(c.lot)
	return end > horizon && slices.ContainsFunc(c.lot.sources, func(o *source) bool {
		return s.couldTake(o, c) && late(end, horizon, cost(o.peer))
	})
}

// hedge has late work done again, as far as the waste allows.
func (s *Scheduler) hedge() {
	s.racing = 0
	for _, f := range s.flows {
		s.racing += f.racing(s.now)
	}
	for _, p := range s.peerList {
		for _, f := range p.flows {
			if f.owed > 0 {
				s.hedgeFlow(f)
			}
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
	return min(bytes, int64(f.pace(now)*tuning.Patience.Seconds()))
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
	return s.totals.Wasted+s.racing < max(allowed-int64(bytes), 2*int64(tuning.LeastWindow))
}

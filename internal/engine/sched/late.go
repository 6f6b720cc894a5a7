package sched

import (
	"cmp"
	"math"
	"slices"
	"time"

	"baton/internal/engine/frame"
	"baton/internal/engine/tuning"
)

// never is later than any prediction.
const never = time.Duration(math.MaxInt64 / 4)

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
// sources. It is now for a lot that could have another source, or that has none.
func (s *Scheduler) EndOf(name frame.Lot) time.Time {
	l := cmp.Or(s.lots[name], &lot{})
	var rate float64
	for _, o := range l.sources {
		switch p := o.peer; {
		case !p.works(s.now):
		case p.owed == 0 && p.seconds == 0:
			return s.now
		default:
			rate += (p.bytes + leastSpan) / (p.seconds + p.silence(s.now).Seconds())
		}
	}
	if rate == 0 {
		return s.now
	}
	return s.now.Add(timeFor(l.left, rate))
}

// linkRate returns the link's best recent rate. At first it is what the places stand for.
func (s *Scheduler) linkRate() float64 {
	if s.best > 0 {
		return s.best
	}
	guess := max(s.width, 1) * tuning.SlowFlow
	return min(guess, cmp.Or(s.config.Limit, guess))
}

// backlog returns how long the link needs for all that is owed. Any answer may wait that long.
func (s *Scheduler) backlog() time.Duration { return timeFor(s.link.owed, s.linkRate()) }

// setHorizons gives each active lot the end against which it is late. That is the end
// of the work in hand, since a machine may need that done before it gives more. A pull
// need not wait for less urgent work either, nor for long: its bytes are kept.
func (s *Scheduler) setHorizons() {
	all, most := timeFor(s.totals.Left, s.linkRate()), tuning.Stall/4+s.backlog()
	var left int
	for from, to := 0, 0; from < len(s.active); from = to {
		for ; to < len(s.active) && s.active[to].rank == s.active[from].rank; to++ {
			left += s.active[to].left
		}
		for _, l := range s.active[from:to] {
			l.horizon = min(max(timeFor(left, s.linkRate()), s.lotTime(l)), most)
		}
	}
	s.horizon = all
}

// lotTime predicts how long a lot's sources need for its unasked bytes.
func (s *Scheduler) lotTime(l *lot) time.Duration {
	var rate float64
	for _, o := range l.sources {
		if o.peer.works(s.now) {
			rate += s.rate(o.peer)
		}
	}
	return timeFor(l.unasked, rate)
}

func (s *Scheduler) horizonOf(c *piece) time.Duration {
	if c.mixed {
		return c.lot.horizon
	}
	return max(s.horizon, c.lot.horizon)
}

// cost predicts how long p would take for so many more bytes.
func (s *Scheduler) cost(p *peer, bytes int) time.Duration {
	trips := p.trip()
	if p.home == nil || !p.home.open {
		trips *= 3
	}
	return trips + p.silence(s.now) + timeFor(bytes, s.rate(p))
}

// fresh returns the least cost of some bytes of c with a source other than p.
func (s *Scheduler) fresh(c *piece, p *peer, bytes int) time.Duration {
	least := never
	for _, o := range c.lot.sources {
		if o.peer != p && o.usable(s.now).Has(c.Row) && (c.push == nil || o.peer.affords(c.bytes)) {
			least = min(least, s.cost(o.peer, bytes))
		}
	}
	return least
}

// wouldBeLate reports whether the next work on c is better left to another peer than p.
func (s *Scheduler) wouldBeLate(c *piece, p *peer) bool {
	bytes := c.bytes
	if c.mixed {
		bytes = min(c.unasked[0].length(), leastSpan)
	}
	end, horizon := s.cost(p, p.owed+bytes), s.horizonOf(c)
	return end > horizon && late(end, horizon, s.fresh(c, p, p.owed+bytes))
}

// hedge has late work done again, as far as the waste allows.
func (s *Scheduler) hedge() {
	s.setHorizons()
	for _, p := range s.peerList {
		for _, f := range p.flows {
			if f.owed > 0 {
				s.hedgeFlow(f)
			}
		}
	}
}

// hedgeFlow judges a flow's spans, from the last. A silence is expected to last as long again.
func (s *Scheduler) hedgeFlow(f *flow) {
	p, ahead := f.peer, f.owed
	silence, rate := f.silence(s.now), f.rate(s.rate(p))
	for _, a := range slices.Backward(f.spans) {
		if a.waits {
			continue
		}
		c, end := a.piece, silence+timeFor(ahead, rate)
		if ahead -= a.length(); a.spare || s.now.Sub(a.asked) < p.trip() {
			continue
		}
		again, wasted := f.owed-ahead, a.length()
		if !c.mixed {
			end += timeFor(c.unasked.length(), s.rate(p))
			again, wasted = c.bytes, c.bytes-c.unasked.length()
		}
		horizon := s.horizonOf(c)
		if end <= horizon || !late(end, horizon, s.fresh(c, p, again)) || !s.mayWaste(wasted) {
			continue
		}
		if c.mixed {
			s.spare(a)
		} else {
			s.restart(c)
		}
		s.serve(f, nil)
		f.late, f.window = true, leastWindow
	}
}

// mayWaste reports whether more bytes may move in vain. Half of the share is saved for the end.
func (s *Scheduler) mayWaste(bytes int) bool {
	share := tuning.WasteShare
	if s.End().Sub(s.now) > tuning.Patience+s.backlog() {
		share /= 2
	}
	allowed := int64(share * float64(s.totals.Kept+s.totals.Left))
	return s.totals.Wasted+s.racing < max(allowed-int64(bytes), 2*int64(tuning.LeastWindow))
}

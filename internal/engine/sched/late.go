package sched

import (
	"slices"
	"time"
)

// never is later than any prediction.
const never = 8 * 365 * 24 * time.Hour

// late is the one rule for lateness: work is late if it will end after the rest of the transfer, by more than a
// fresh attempt would take.
func late(end, transferEnd, fresh time.Duration) bool { return end-transferEnd > fresh }

// Late applies the rule for lateness to a machine's own work, which is predicted
// to end at end, and would take fresh to do again.
func (s *Scheduler) Late(end time.Time, fresh time.Duration) bool {
	return late(end.Sub(s.now), s.End().Sub(s.now), fresh)
}

// horizon returns the end time against which a lot's pieces are judged late. Once the line is running out of work,
// that is the end of the delivery's work that the scheduler already has, since a machine may need that work done
// before it adds more.
func (s *Scheduler) horizon(l *lot) time.Duration {
	var rate float64
	for _, o := range l.sources {
		if o.peer.works(s.now) {
			rate += s.hope(o.peer)
		}
	}
	left := s.totals.Left
	if l.deliveryLeft != nil {
		left = min(left, int64(*l.deliveryLeft))
	}
	if s.short() {
		left += s.expected
	}
	return max(timeFor(left, s.lineRate()), timeFor(l.unasked, rate))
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
